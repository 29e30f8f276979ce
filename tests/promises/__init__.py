"""The independent promise check; see docs/guarantees.md."""
