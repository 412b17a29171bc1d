"""The former module of this name."""

from roundledger.server.ledger_identity.markers import TRACKING_FILE_NAME as TRACKING_FILE_NAME
