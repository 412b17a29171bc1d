"""The bisection game and its fraud proofs. No I/O."""
