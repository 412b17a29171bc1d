"""Strategies that mutate valid input, because random bytes rarely pass the first check."""

from hypothesis import HealthCheck, settings
from hypothesis import strategies as st

FUZZ_SETTINGS = settings(suppress_health_check=list(HealthCheck))
# Delimiters, boundary numbers and MessagePack headers with extreme lengths.
TOKENS = [
    *(bytes([value]) for value in b"\0\xff\xc0\xc1\x90\x80[]{}=.,:;/?&%@#\"'\\- \n"),
    *(b"\r\n", b"-1", b"0", b"1e999", b"nan", b"9" * 30, b"9" * 5000, "\u00b2".encode()),
    *(bytes([marker]) + b"\xff" * 8 for marker in b"\xc6\xcf\xd3\xdb\xdd\xdf"),
]


@st.composite
def mutate_bytes(draw, *samples):
    data = bytearray(draw(st.sampled_from(samples)))
    for _ in range(draw(st.integers(1, 3))):
        start = draw(st.integers(0, len(data)))
        stop = start + draw(st.sampled_from((1, 0, 2, 8)))
        data[start:stop] = draw(st.sampled_from(TOKENS) | st.binary(max_size=2))
    return bytes(data)


def mutate_text(*samples):
    encoded_samples = (sample.encode() for sample in samples)
    return mutate_bytes(*encoded_samples).map(lambda data: data.decode(errors="replace"))
