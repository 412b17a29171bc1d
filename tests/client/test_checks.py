"""Each check that a client makes on what it receives or has stored, without a cluster."""

import asyncio
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from roundledger.client import volunteer
from roundledger.client.calls import connection
from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import Session
from roundledger.client.download import transfers
from roundledger.client.download.lineage import Lineage, Version
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.client.download.weights_files import WeightsFiles, _Label
from roundledger.client.duties.auditor import reexecute_header
from roundledger.client.duties.context import ParticipantSettings, RunResources
from roundledger.client.enrollment.invitation import (
    MAX_TOKEN_CHARACTERS,
    Invitation,
    format_invitation,
    parse_invitation,
)
from roundledger.client.execution.reference import (
    ReferenceMismatchError,
    fetch_base_weights,
    verify_against_references,
)
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_STATUS, RunReply
from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.audits import SlotResult
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import hash_object
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.manifest import sign_manifest
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.replies import (
    NotFoundError,
    Position,
    UnavailableError,
)
from roundledger.protocol.versions import PROTOCOL_VERSION, FormatVersionError
from roundledger.storage.disk import FileDisk
from roundledger.training.aggregation import apply_delta, hash_weights
from roundledger.training.codecs import create_codec
from roundledger.training.dataset import PartialDataset, WholeDataset
from tests.simulation.loop import SimulatedLoop
from tests.support.runs import TEST_TEXT, build_test_run, derive_seed

ZERO, ONE = bytes(32), b"\1" * 32


@pytest.fixture(scope="module")
def keyed_run():
    return build_test_run()


@pytest.fixture
def invitation(keyed_run):
    run, invite = keyed_run.run, keyed_run.sign_invite(0)
    return Invitation(
        ("https://a.invalid",), run.run_id, run.manifest.owner_key, invite, derive_seed("invite", 0)
    )


class DeltaChain:
    """Two rounds of one delta each, and a cache that holds round 0."""

    def __init__(self, recipe):
        values = np.zeros(recipe.parameter_count, np.int32)
        delta = bytes(create_codec(recipe.delta_codec).encode(values + 100, recipe.norm_cap))
        self.downloader = SimpleNamespace(fetch_delta=AsyncMock(return_value=delta))
        self.versions = [Version(0, compute_merkle_root([hash_weights(values)]))]
        self.initial_values, self.commits = values, []
        self.cache = WeightsCache(recipe, 2 * values.nbytes)
        self.cache.add_stripe(0, self.versions[0], values)
        for number in (1, 2):
            values = apply_delta(recipe, values, delta, 1)
            result = StripeResult(ZERO, hash_object(delta), hash_weights(values), ZERO)
            self.commits.append(CommittedRound(number, self.versions[-1][1], 0, 0, 0, 1, (result,)))
            self.versions.append(Version(number, compute_merkle_root([result.weights])))
            self.cache._lineage.add_commit(self.commits[-1])

    def load_round(self, number):
        return asyncio.run(self.cache.load_commit(self.downloader, self.commits[number - 1]))


@pytest.mark.parametrize("round_number", [1, 2])
def test_weights_are_hashed_after_each_delta(keyed_run, round_number):
    chain = DeltaChain(keyed_run.run.manifest.recipe)
    chain.initial_values[0] ^= 1
    with pytest.raises(VerificationError, match=r"of round 1 .* after applying a delta"):
        chain.load_round(round_number)
    assert chain.cache.get_newest_stripe(0) is None


def test_weights_are_hashed_after_a_step_back_to_round_0(keyed_run):
    chain = DeltaChain(keyed_run.run.manifest.recipe)
    chain.cache.discard_stripe(0)
    chain.cache.add_stripe(0, chain.versions[1], chain.initial_values)
    with pytest.raises(VerificationError, match="after applying a delta"):
        asyncio.run(
            chain.cache.load_weights(chain.downloader, 0, [hash_weights(chain.initial_values)])
        )


def test_cache_evicts_the_least_recently_used_version(keyed_run):
    chain = DeltaChain(keyed_run.run.manifest.recipe)
    chain.load_round(2)
    chain.load_round(1)
    assert list(chain.cache._stripes[0].versions) == chain.versions[:0:-1]
    assert chain.downloader.fetch_delta.await_count == 2


def test_lineage_leads_backwards_and_only_through_known_commits(keyed_run):
    chain, lineage = DeltaChain(keyed_run.run.manifest.recipe), Lineage()
    lineage.add_commit(chain.commits[1])
    first, second, third = chain.versions
    assert lineage.find_path([first], third) is None
    source, [step] = lineage.find_path([first, third], second)
    assert (source, step.sign, step.result) == (third, -1, second)


def test_downloaded_bytes_must_have_the_requested_length_digest_and_index(keyed_run):
    recipe = keyed_run.run.manifest.recipe
    download = transfers.plan_weights(recipe, 0, 1, hash_object(b"ab"))
    download.ranges = {1: memoryview(b"b"), 0: memoryview(b"x")}
    with pytest.raises(VerificationError, match="does not match digest"):
        download.assemble_ranges()
    with pytest.raises(VerificationError, match="expected 2"):
        transfers._verify_length(2, ByteRange(memoryview(b"a"), 2))
    chunk = ByteRange(memoryview(encode(WholeDataset(TEST_TEXT).get_chunk(0))), 0)
    with pytest.raises(VerificationError, match="received chunk 0, expected 1"):
        transfers._add_chunk(PartialDataset(recipe.dataset), 1, chunk)


def test_program_weights_do_not_replace_inherited_ones(keyed_run):
    manifest = keyed_run.run.manifest
    checkpoint = replace(manifest.initial_checkpoint, stripe_weights=(ZERO,))
    run = sign_manifest(replace(manifest, initial_checkpoint=checkpoint), keyed_run.owner_key)
    resources = RunResources(run, ())
    asyncio.run(resources.compute_initial_stripe(0))
    assert resources.weights_cache.get_newest_stripe(0) is None


def test_damaged_dataset_root_is_replaced(keyed_run):
    resources, spec = RunResources(keyed_run.run, ()), keyed_run.run.manifest.recipe.dataset
    resources.dataset = PartialDataset(replace(spec, root=ZERO))
    assert asyncio.run(resources.load_dataset(AsyncMock(), Slot(1, ZERO, 0))).spec == spec


def test_weights_file_of_another_stripe_or_release_is_not_used(keyed_run, tmp_path):
    files, values = (
        WeightsFiles(FileDisk(tmp_path), RunResources(keyed_run.run, ())),
        np.zeros(64, np.int32),
    )
    files._write_stripe(_Label(1, 1, Version(1, ZERO)), values)
    (path,) = tmp_path.glob("*/1.stripe")
    path.rename(path.with_stem("0"))
    assert files._read_stripe(0) is None
    files._write_stripe(_Label(2, 0, Version(1, ZERO)), values)
    with pytest.raises(FormatVersionError):
        files._read_stripe(0)


def test_token_is_checked(invitation):
    token = format_invitation(invitation)
    forged = replace(invitation, invite=replace(invitation.invite, signature=bytes(64)))
    for text, expected in [
        (format_invitation(forged), "invite signature"),
        (token[:-8], "checksum mismatch"),
        (token.replace("rl1_", "rl2_"), "format version"),
        ("x" * MAX_TOKEN_CHARACTERS, "not an invite"),
        ("x" * (MAX_TOKEN_CHARACTERS + 1), "the limit is"),
    ]:
        with pytest.raises(ConfigurationError, match=expected):
            parse_invitation(text)


@pytest.mark.parametrize(
    ("settings_type", "name", "value"),
    [
        (ParticipantSettings, "audit_capacity", 65),
        (ParticipantSettings, "max_audits_per_round", 0),
        (volunteer.ResourceLimits, "cpu_cores", 0),
        (volunteer.ResourceLimits, "cpu_cores", float("inf")),
    ],
)
def test_limit_must_be_in_range(settings_type, name, value):
    settings_type(**{name: 64})
    with pytest.raises(ConfigurationError, match=name):
        settings_type(**{name: value})


def build_execution(update_digest):
    return SimpleNamespace(compute_result=lambda *_: SlotResult(update_digest, ZERO))


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize(
    ("results", "expected"), [("a", "a"), ("ba", "a"), ("bb", "b"), ("bc", None)]
)
def test_auditor_challenges_only_with_a_repeated_result(version, results, expected):
    executions = {name: build_execution(name.encode() * 32) for name in "abc"}
    context = Mock()
    context.run.manifest.format_version = version
    context.runner.reexecute_header = AsyncMock(side_effect=map(executions.get, results))
    header = Header(Slot(1, ZERO, 0), 0, b"a" * 32, ZERO)
    assert asyncio.run(reexecute_header(context, header, ())) is executions.get(expected)
    assert context.runner.reexecute_header.await_count == len(results)


def test_reference_is_an_audited_contribution_on_its_own_base(keyed_run):
    base = CommittedRound(1, ZERO, 0, 0, 0, 1, (StripeResult(ZERO, ZERO, ONE, ZERO),))
    headers = [
        keyed_run.sign_as(host, Header(Slot(2, ZERO, host), host, digest, ZERO))
        for host, digest in enumerate((ZERO, ONE))
    ]
    replies = [
        SimpleNamespace(base_commit=base, headers=headers, reexecuted_hosts=hosts)
        for hosts in ((), (1,))
    ]
    fetch_round = AsyncMock(side_effect=lambda number: replies[number == 2])
    reader, run = Mock(fetch_round=fetch_round, session=Mock(random=Random(0))), keyed_run.run
    assert asyncio.run(fetch_base_weights(reader, run.manifest, replies[0])) == (ONE,)
    with pytest.raises(ReferenceMismatchError, match="final round 2"):
        asyncio.run(
            verify_against_references(
                run, Mock(), reader, 3, AsyncMock(return_value=build_execution(ZERO))
            )
        )


def test_reader_returns_exactly_the_requested_range(keyed_run):
    async def call_replica(endpoint, request, **options):
        if hasattr(request, "first_index"):
            assert request.first_index <= 3
            return SimpleNamespace(
                entries=(request.first_index, request.first_index + 1), end_digest=None
            )
        numbers = range(request.first_round, 151)[: request.max_count]
        rounds = [SimpleNamespace(round_number=number, commit=None) for number in numbers]
        return SimpleNamespace(position=Position(0, 1), rounds=rounds)

    async def read_ranges(reader):
        assert [entry async for entry in reader.follow_entries(1, 3)] == [1, 2, 3]
        assert [len(await reader.list_rounds(2, last)) for last in (None, 5)] == [149, 4]
        with pytest.raises(NotFoundError, match="not committed"):
            await reader.fetch_checkpoint(keyed_run.run.manifest, 1)

    asyncio.run(read_ranges(Reader(SimpleNamespace(call_replica=call_replica))))


def test_session_skips_a_reply_that_fails_verification_and_records_an_error_position():
    missing = NotFoundError("missing", position=Position(0, 7))
    transport = SimpleNamespace(call=AsyncMock(side_effect=["wrong", "right", missing]))
    session = Session(transport, ["a", "b"], Random(0))
    verify_reply = Mock(side_effect=[VerificationError("wrong"), None])

    async def send_requests():
        assert (
            await session.call(["a", "b"], GET_STATUS, Read(), verify_reply=verify_reply) == "right"
        )
        with pytest.raises(NotFoundError):
            await session.call_replica(GET_STATUS, Read())

    SimulatedLoop(0).run(send_requests())
    assert session.position.log_index == 7


def test_connection_retries_without_a_callback(keyed_run, monkeypatch):
    run = keyed_run.run
    reply = RunReply(Position(0, 0), run.signed_manifest, {}, PROTOCOL_VERSION)
    call_node = AsyncMock(side_effect=[UnavailableError("starting"), reply])
    monkeypatch.setattr(connection.HttpTransport, "call", call_node)

    async def fetch_run_id():
        async with connection.connect_run("https://a.invalid", run.manifest.owner_key) as reader:
            return reader.run.run_id

    assert (asyncio.run(fetch_run_id()), call_node.call_count) == (run.run_id, 2)
