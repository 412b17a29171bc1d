"""The referee: settles disputes and re-executes slots. It stores nothing."""
