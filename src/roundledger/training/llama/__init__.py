"""The Llama architecture, trained with the same bytes on every CPU and GPU. See
docs/reference/llama.md.

Without PyTorch  dimensions, windows, model (one step, for any backend), tracer, program
Backends         reference (the specification), cpu (Numba), gpu (Triton)
With PyTorch     runtime, evaluation, self_test
"""
