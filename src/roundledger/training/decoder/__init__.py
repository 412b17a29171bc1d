"""A small byte-level transformer decoder that trains in exact fixed-point arithmetic."""
