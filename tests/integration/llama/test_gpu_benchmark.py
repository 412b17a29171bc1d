"""The benchmark for GPUs, on the CPU and in one process."""

import json

from benchmarks import llama_gpu


def test_every_target_is_reported_and_the_variants_agree(monkeypatch, capsys):
    options = "--device=cpu --shape=tiny --batch-size=1 --context-length=64 --steps=2 --repeats=1"
    monkeypatch.setattr("sys.argv", ["llama_gpu", *options.split(), "--json"])
    monkeypatch.setenv("TRITON_CACHE_DIR", "")
    monkeypatch.setattr(llama_gpu, "run_in_process", lambda call, *arguments: call(*arguments))
    llama_gpu.main()
    report = json.loads(capsys.readouterr().out)
    assert report["equal_digests"]["is_met"] and report["tokens_per_second"]["target"] > 0
    assert {"small_card_gpu_gib", "cold_start_seconds", "fixed_seconds"} <= report.keys()
