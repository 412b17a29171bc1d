"""Fixed-point operations, programs, traces, codecs and the outer optimizer. No I/O.

`sequential` runs a whole training in one process, and shows how the parts fit.

    Programs       program, graph and registry; decoder and synthetic are built in
    Contributions  execution, trace, weights, dataset
    Rounds         aggregation, optimizer, codecs, layout, screens
    Kernels        jit, warmup, memory
"""
