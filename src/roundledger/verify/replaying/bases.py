"""The abandoned commits on which final updates rest, and the check that no fake influenced them.

The check follows the commits' contents, and shares no code with the ledger's own rule for taint.
"""

from collections.abc import Sequence

from msgspec import Struct

from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.checkpoints import build_checkpoint
from roundledger.protocol.contributions import Header
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.history import CommittedRound, FinalRound, Finding, StruckContribution
from roundledger.protocol.manifest import Manifest

# Stands for the initial checkpoint where commits are named by their log index.
INITIAL_COMMIT_INDEX = 0


class RetainedCommit(Struct, frozen=True):
    """An abandoned commit, as a difference from the final commit of its round."""

    commit: CommittedRound
    # The final updates that it did not sum, as offsets in order of host index.
    excluded_offsets: list[int]
    struck_headers: list[Header]


class RoundBases(Struct, frozen=True):
    """What a final round rests on, and what later rounds can rest on."""

    # None: the final commit of the previous round.
    base_commit_index: int | None
    # Those that its final headers name.
    base_digests: set[bytes]
    struck: tuple[StruckContribution, ...]
    retained: list[RetainedCommit]


def describe_bases(final_round: FinalRound, headers: Sequence[Header]) -> RoundBases:
    retained = [
        RetainedCommit(
            commit,
            [
                offset
                for offset, item in enumerate(final_round.contributions)
                if item.accept_index > commit.seal_index
            ],
            [
                item.header.body
                for item in final_round.struck
                if item.accept_index < commit.seal_index < item.strike_index
            ],
        )
        for commit in final_round.retained_commits
    ]
    base = final_round.base_commit
    base_digests = {header.slot.base_digest for header in headers}
    return RoundBases(
        base.commit_index if base else None, base_digests, final_round.struck, retained
    )


def find_parent_index(commit: CommittedRound, previous_indexes: Sequence[int]) -> int | None:
    """Return the latest commit of the previous round that precedes `commit`."""
    return max((index for index in previous_indexes if index < commit.commit_index), default=None)


class TaintCheck:
    def __init__(self, manifest: Manifest) -> None:
        # By header: whether the referee's re-execution, which replay repeats, confirmed it.
        self._findings: dict[Header, bool] = {}
        self._final_index = INITIAL_COMMIT_INDEX
        # By log index: the weights digest of each untainted commit of the latest final round.
        self._untainted: dict[int, Digest] = {
            INITIAL_COMMIT_INDEX: manifest.initial_checkpoint.compute_weights_digest()
        }

    def add_verdict(self, verdict: Verdict) -> None:
        header = verdict.header.body
        self._findings[header] = verdict.reexecution == get_claimed_result(header)

    def check_round(self, commit: CommittedRound, bases: RoundBases) -> None:
        """Raise unless the round, and each commit that it retains, is free of proved fakes."""
        name = f"round {commit.round_number}"
        for item in bases.struck:
            is_tainting = item.finding in (Finding.VARYING, Finding.PRESUMED_FALSE)
            if not is_tainting and item.header.body not in self._findings:
                raise VerificationError(f"{name} is final with an unchecked struck contribution")
        base_digest = self._untainted.get(bases.base_commit_index or self._final_index)
        if base_digest is None or bases.base_digests - {base_digest}:
            raise VerificationError(f"the final updates of {name} rest on a tainted base")
        for retained in bases.retained:
            if not self._is_untainted(retained):
                raise VerificationError(
                    f"a base rests on the tainted commit {retained.commit.commit_index} of {name}"
                )
        self._final_index = commit.commit_index
        self._untainted = {
            item.commit_index: build_checkpoint(item.results).compute_weights_digest()
            for item in (commit, *(retained.commit for retained in bases.retained))
        }

    def _is_untainted(self, retained: RetainedCommit) -> bool:
        parent_index = find_parent_index(retained.commit, list(self._untainted))
        return (
            parent_index is not None
            and self._untainted[parent_index] == retained.commit.parent_digest
            and all(
                self._findings.get(header) and header.slot.base_digest in self._untainted.values()
                for header in retained.struck_headers
            )
        )
