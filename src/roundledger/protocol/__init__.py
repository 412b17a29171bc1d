"""Records, canonical encoding, digests, Merkle trees and signatures. No I/O."""
