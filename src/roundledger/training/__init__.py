"""Fixed-point operations, programs, traces, codecs and the outer optimizer. No I/O."""
