"""The built-in programs. A replica needs their names, and must not import NumPy for them."""

BUILT_IN_PROGRAMS = {
    "decoder": "roundledger.training.decoder.program:DecoderProgram",
    "llama": "roundledger.training.llama.program:LlamaProgram",
    "synthetic": "roundledger.training.synthetic:SyntheticProgram",
}
