# Proving one tile

## Problem

At 4.4 million parameters, 370 of the decoder's 1,930 operations exceeded the 4 MiB witness limit. At 1.2
billion, one operand of the head has 1 GB.

## Which tree

Loading reads the base stripes and encoding writes the update stripes, and the ledger fixes both digests as
`hash_object` of the whole stripe.

| Option | Cost |
|---|---|
| A Merkle tree of tiles for each stripe | New digests in checkpoints, uploads, downloads and certificates, and Python calls per tile |
| Stripes of 2 MiB | 2,357 stripes for 1.2 billion parameters |
| **BLAKE3's own tree** | The compression function in Numba, for disputes only |

With the last, no digest changes and ordinary hashing stays in the library. The domain prefix has 21 bytes, so
leaves straddle elements. A vector's leaf simply needs the elements that it overlaps. Tiled values start with
1,003 zeros instead, because a leaf across two tiles could need two strips of each input. The GPU kernel shifts each word.

The descent needs no further signatures. Each answer must hash to the state in the party's last signed claim,
and `FraudProof` keeps its layout.

## Tile shapes

A matrix is read both by rows and by columns, and a strip costs one leaf per tile. Tiles of one leaf whose aspect
equals the matrix's make both strips about sqrt(size x 1 KiB): 1 MB for the logits of 4,096 tokens.

An output tile must also be small enough for its inputs. The head's input gradient sums over 128,256 columns,
which allows only a few rows and columns, padded to a leaf. Strips of such tiles would be mostly padding, so an identity
operation restores full tiles.

Wrong guess: restoring the balanced shape after *every* constrained operation. Quantized operands are read only
by rows, and taller tiles brought the head's proof to 4.6 MB at 16,384 tokens. Only padded tiles are restored now.

A tile is computed by the same reference function as the whole value, on whole rows, columns or heads, and then
cropped. There is no second definition that could disagree with the first.

## A party's memory

A step of SmolLM2-135M on 256 tokens has about 3,000 operations and 6.5 GB of values. A party hashes each value
once, drops it after its last reader, and computes the step again up to the disputed operation. On one busy core,
tracing took 23 s where the whole two-step contribution took 21 s, and the peak memory went from 5.1 to 6.5 GB.
A function with several outputs runs once for each, which keeps every operation to one value.
