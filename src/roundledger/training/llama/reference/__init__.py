"""The specification of every operation, in plain PyTorch. The referee runs it on one tile.

Reductions are integer sums, maxima, or float32 sums in a stated order. Everything else is a
correctly rounded float32 operation, so no result depends on the device or the thread count.
"""

from roundledger.training.llama.reference import arithmetic, attention, heads, layers, parameters

FUNCTIONS = {
    function.__name__: function
    for module in (arithmetic, attention, heads, layers, parameters)
    for function in module.FUNCTIONS
}
