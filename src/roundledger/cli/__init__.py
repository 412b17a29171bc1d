"""The roundledger command. The table in `main` names the module and function of each subcommand.

A module that declares commands imports only Typer and other such modules at its top. Its functions
import the rest, so that `--help` and usage errors do not wait for NumPy, asyncio or the protocol.
"""
