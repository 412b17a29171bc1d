"""A referee can prove a fake without a challenge, when it recomputes lost bytes or audits."""

from roundledger.protocol import entries
from roundledger.protocol.api import reads
from roundledger.protocol.audits import SlotResult
from roundledger.protocol.evidence import Verdict
from tests.replica.cluster import AUDITOR, ReplicaCluster


def test_verdict_that_arrives_after_finality_adds_one_advisory_and_convicts_the_auditor():
    cluster = ReplicaCluster()

    async def run_scenario():
        await cluster.finalize_rounds(1)
        round_ = await cluster.session.call_replica(reads.GET_ROUND, reads.RoundRead(1))
        (host_index,) = round_.reexecuted_hosts
        header = round_.headers[host_index]
        command = entries.RecordVerdict(Verdict(header, (), SlotResult(bytes(32), bytes(32))))
        commands = cluster.record_commands()
        await cluster.propose_command("referee-0", command)
        await cluster.wait_for_state_check()
        (logged,) = [item for item in commands if isinstance(item, entries.RecordVerdict)]
        assert logged.final_slot
        await cluster.propose_command("referee-0", command)
        reply = await cluster.session.call_replica(reads.GET_CERTIFICATE, reads.CertificateRead())
        advisories = reply.certificate.finalization.advisories
        assert [advisory.slot for advisory in advisories] == [header.body.slot]
        assert set(cluster.state.convictions) == {host_index, AUDITOR}

    cluster.run_scenario(run_scenario)
