"""Message classes of the gRPC API, which `setup.py` generates."""
