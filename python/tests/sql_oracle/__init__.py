"""Seeded random queries and data, run by Tarn under faults and by DuckDB. `python -m sql_oracle` runs thousands."""
