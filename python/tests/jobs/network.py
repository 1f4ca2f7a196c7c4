"""Scores rows of numbers with an ONNX model."""

from pathlib import Path

import numpy as np
import onnxruntime
import tarn


def load(path: Path) -> onnxruntime.InferenceSession:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(path, options)


def score(rows: list[list[float]]) -> list[float]:
    [scores] = model.value.run(None, {"rows": np.array(rows, dtype=np.float32)})
    return list(scores[:, 0])


job = tarn.Job("network", dead_letters="failed")
model = job.model("model.onnx", load)
job.source("in", list[float]).map_batch(score, size=64).sink("out")

if __name__ == "__main__":
    job.main()
