"""The exceptions that roundledger raises for conditions that a caller can act on."""

MAX_MESSAGE_CHARACTERS = 2000


def truncate_message(message: str) -> str:
    """Keep both ends of a message that may quote another party's input."""
    if len(message) <= MAX_MESSAGE_CHARACTERS:
        return message
    end_length = (MAX_MESSAGE_CHARACTERS - len("...")) // 2
    return f"{message[:end_length]}...{message[-end_length:]}"


class RoundledgerError(Exception):
    """Base class. The message is complete enough to show to a user without a traceback."""


class ConfigurationError(RoundledgerError):
    """A setting, argument or local file that the user supplied is not usable."""


class VerificationError(RoundledgerError):
    """Data from another party does not match its digest, signature, proof or format."""


class DecodingError(VerificationError):
    """Bytes are not the canonical encoding of the expected type."""


class ForkError(VerificationError):
    """The replicas of one run signed two statements that no single ledger gives."""


class CorruptMemoryError(RoundledgerError):
    """A value in this node's memory is wrong, so the process must start again from its disk."""
