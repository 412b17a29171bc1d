import pytest
import torch
from tokenizers import ByteLevelBPETokenizer
from transformers import LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast

from roundledger.training.dataset import load_default_text

# As in every process of the product. Idle OpenMP threads spin, which starves the other workers.
torch.set_num_threads(1)


@pytest.fixture(scope="session")
def model_path(tmp_path_factory):
    """A bfloat16 model in several files, with an untied head and scaled RoPE."""
    path = tmp_path_factory.mktemp("model")
    tokenizer = ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(
        [load_default_text().decode()], 320, special_tokens=["<s>", "</s>"]
    )
    tokenizer.save(str(path / "tokenizer.json"))
    PreTrainedTokenizerFast(tokenizer_file=str(path / "tokenizer.json")).save_pretrained(path)
    factors = {"factor": 32.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}
    configuration = LlamaConfig(
        vocab_size=320,
        hidden_size=128,
        intermediate_size=192,
        num_hidden_layers=2,
        num_attention_heads=2,
        num_key_value_heads=1,
        bos_token_id=0,
        eos_token_id=1,
        # Large enough that a wrong position embedding changes the loss.
        initializer_range=0.2,
        rope_parameters={"rope_type": "llama3", "original_max_position_embeddings": 64, **factors},
    )
    torch.manual_seed(0)
    LlamaForCausalLM(configuration).bfloat16().save_pretrained(path, max_shard_size="300KB")
    return path
