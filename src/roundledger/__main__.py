"""`python -m roundledger`."""

from roundledger.cli.main import main

if __name__ == "__main__":
    main()
