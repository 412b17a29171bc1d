"""See journal/slow-finality-of-one-seed.md."""

from tests.simulation.scenario import Scenario


def test_last_round_becomes_final_after_five_of_six_auditors_are_convicted():
    Scenario(52001615).run()
