"""The demo names each cheater's false operation, however slowly the games advance."""

from unittest.mock import Mock

from msgspec.structs import replace

from roundledger.harness import demo
from roundledger.harness.behaviors import DelayMoves
from roundledger.protocol.entries import OpenDispute, RecordVerdict
from roundledger.training.dataset import load_default_text


def test_every_conviction_has_a_fraud_proof_despite_a_slow_game(tmp_path, monkeypatch):
    build_host_specs, view = demo._build_host_specs, Mock()

    def delay_first_cheater(settings, owner, faults):
        specs, index = build_host_specs(settings, owner, faults), min(faults)
        specs[index] = replace(specs[index], behaviors=(*specs[index].behaviors, DelayMoves(0.04)))
        return specs

    monkeypatch.setattr(demo, "_build_host_specs", delay_first_cheater)
    report = demo.run_demo(demo.DemoSettings(3, 5, 2), load_default_text(), tmp_path / "run", view)
    commands = [call.args[1].command for call in view.show_entry.call_args_list]
    verdicts = [command.verdict for command in commands if isinstance(command, RecordVerdict)]
    proofs = {(item.party_index, item.operation_name) for v in verdicts for item in v.fraud_proofs}
    assert proofs == {(1, "step1/layer1.mlp.up"), (2, "step2/layer1.mlp.up")}
    assert (report.convicted_hosts, report.fakes_finalized) == ([1, 2], 0)
    assert report.reexecuted_count == report.contribution_count
    challenges = [item.challenge.body for item in commands if isinstance(item, OpenDispute)]
    assert {challenge.challenger_index for challenge in challenges} == {0}
