"""`python -m roundledger`."""

import sys

if __name__ == "__main__":
    if not sys.flags.safe_path:
        del sys.path[0]  # The working directory, which the `roundledger` script does not search.
    from roundledger.cli.main import main

    main()
