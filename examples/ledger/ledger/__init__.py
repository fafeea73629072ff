"""A settlement ledger on PostgreSQL that applies each instruction once (README.md)."""
