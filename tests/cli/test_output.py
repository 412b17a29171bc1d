from roundledger.cli.output import create_retry_printer


def test_only_the_first_retry_is_printed_and_its_text_is_escaped(capsys):
    print_retry = create_retry_printer()
    print_retry(OSError("refused\x1b[2J"))
    print_retry(OSError("refused again"))
    assert capsys.readouterr() == ("", "retrying: refused\\x1b[2J\n")
