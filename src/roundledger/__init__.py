"""A coordinator for auditable, replayable and undoable training rounds on volunteer machines."""
