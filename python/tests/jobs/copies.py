"""Copies one topic from several starting points, and makes its own tokens for Kafka."""

import base64
import json
from datetime import UTC, datetime, timedelta
from pathlib import Path

import tarn

TOKEN_LIFE = timedelta(seconds=4)


def token() -> tuple[str, datetime]:
    """An unsigned one, which the test's broker takes until it expires."""
    if Path("issuer-is-away").exists():
        raise ConnectionError("the issuer is away")
    now = datetime.now(UTC).replace(microsecond=0)
    claims = {"sub": "admin", "iat": now.timestamp(), "exp": (now + TOKEN_LIFE).timestamp()}
    parts = (base64.urlsafe_b64encode(json.dumps(it).encode()).decode().rstrip("=") for it in ({"alg": "none"}, claims))
    return ".".join([*parts, ""]), now + TOKEN_LIFE


job = tarn.Job("copies")
job.kafka_oauth_tokens(token)
for name, start in json.loads(Path("starts.json").read_text()).items():
    job.source("in", tarn.Text(), name=name, start=start).sink(name, tarn.Text())
job.main()
