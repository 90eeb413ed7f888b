"""The message classes that scripts/test-python generates from the .proto files."""
