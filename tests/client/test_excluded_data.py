import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from roundledger.client import responder
from roundledger.training.exclusions import MappedDataset


def test_a_party_signs_no_claim_that_an_excluded_chunk_would_disprove(monkeypatch):
    monkeypatch.setattr(responder, "hash_header", Mock())
    context = Mock(load_inputs=AsyncMock(return_value=(Mock(), MappedDataset(Mock(), Mock()))))
    with pytest.raises(responder.WithdrawalError, match="excluded data"):
        asyncio.run(responder.DisputeResponder(context, Mock())._build_move(Mock()))
    context.sign_statement.assert_not_called()
