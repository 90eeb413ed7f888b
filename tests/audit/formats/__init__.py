"""Decoders and verifiers of docs/formats.md and docs/table-format.md, without product code."""
