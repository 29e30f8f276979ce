"""The independent promise check; see docs/reference/guarantees.md."""
