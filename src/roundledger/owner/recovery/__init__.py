"""Backs a run up, and continues it as a successor once its servers are lost."""
