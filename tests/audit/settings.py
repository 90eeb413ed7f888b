"""The audit's environment variables, which docs/promises.md describes."""

import os
from pathlib import Path

BINARY_DIRECTORY = Path(
    os.environ.get("CURLEW_BINARY_DIRECTORY", Path(__file__).parents[2] / "target/debug")
).resolve()
NODE_COUNT = int(os.environ.get("CURLEW_AUDIT_NODES", 8))
UPDATES_PER_SECOND = int(os.environ.get("CURLEW_AUDIT_UPDATES_PER_SECOND", 2000))
RANDOM_FAULT_COUNT = int(os.environ.get("CURLEW_AUDIT_RANDOM_FAULTS", 16))
MIN_CUT_DURATION_S = int(os.environ.get("CURLEW_AUDIT_CUT_SECONDS", 0))
SEED = int(os.environ.get("CURLEW_AUDIT_SEED", 0))
# Asserts the 2 s promise after each fault. Off by default, since it also fails on a machine
# without idle cores. Turn it on with release binaries on an idle machine (journal 200).
CHECKS_LATENCY = bool(int(os.environ.get("CURLEW_AUDIT_LATENCY", 0)))

# Node i is in region i % REGION_COUNT.
REGION_COUNT = 8
ALL_NODES = list(range(NODE_COUNT))
ALL_REGIONS = list(range(REGION_COUNT))

if NODE_COUNT not in range(REGION_COUNT, 121, REGION_COUNT):
    raise ValueError(f"CURLEW_AUDIT_NODES is {NODE_COUNT}, expected a multiple of 8 up to 120")
