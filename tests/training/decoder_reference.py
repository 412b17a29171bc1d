"""Each operation of the decoder on lists of Python integers, which cannot overflow or round.

It shares no code or constant with the implementations that it is compared with.
"""

from math import isqrt


def shift_rounded(value, shift):
    return (value + 2 ** (shift - 1)) // 2**shift


def saturate_value(value, limit):
    return max(-limit, min(value, limit))


def sum_products(left, right):
    return sum(x * y for x, y in zip(left, right, strict=True))


def split_rows(values, row_length):
    return [values[start : start + row_length] for start in range(0, len(values), row_length)]


def flatten_rows(matrix):
    return [value for row in matrix for value in row]


def transpose_matrix(matrix):
    return list(zip(*matrix, strict=True))


def map_elements(function, *matrices):
    return [list(map(function, *rows)) for rows in zip(*matrices, strict=True)]


def compute_inverse_norm(row):
    return 2**32 // isqrt(sum_products(row, row) // len(row) + 2**16)


def sum_groups(gradient, keys, key_count):
    sums = [[0] * len(gradient[0]) for _ in range(key_count)]
    for key, row in zip(keys, gradient, strict=True):
        sums[key] = [total + value for total, value in zip(sums[key], row, strict=True)]
    return map_elements(lambda total: shift_rounded(total, 4), sums)


EXPONENTIALS = [2**30]
for _ in range(4094):
    EXPONENTIALS.append(shift_rounded(EXPONENTIALS[-1] * 1069555701, 30))
EXPONENTIALS.append(0)


def slice_tensor(parameters, offset, row_count, column_count, limit):
    values = parameters[offset : offset + row_count * column_count]
    return split_rows([saturate_value(value, limit) for value in values], column_count)


def embed_tokens(tokens, embedding, positions):
    rows = [embedding[token] for window in tokens for token in window[:-1]]
    return add_matrices(rows, positions * len(tokens))


def multiply_matrices(lefts, rights, batch_count, transpose_left, transpose_right, shift):
    lefts, rights = (split_rows(stack, len(stack) // batch_count) for stack in (lefts, rights))
    output = []
    for left, right in zip(lefts, rights, strict=True):
        columns = right if transpose_right else transpose_matrix(right)
        for row in transpose_matrix(left) if transpose_left else left:
            output.append([shift_rounded(sum_products(row, column), shift) for column in columns])
    return output


def swap_axes(values, first_count, second_count, inner_count, column_count):
    vectors = split_rows(flatten_rows(values), inner_count)
    blocks = split_rows(split_rows(vectors, second_count), first_count)
    swapped = [vector for block in blocks for vector in flatten_rows(transpose_matrix(block))]
    return split_rows(flatten_rows(swapped), column_count)


def add_matrices(left, right):
    return map_elements(lambda x, y: x + y, left, right)


def mask_inactive(values, activations):
    return map_elements(lambda x, activation: x if activation > 0 else 0, values, activations)


def normalize_rows(values):
    inverse_norms = map(compute_inverse_norm, values)
    return [
        [shift_rounded(x * inverse_norm, 16) for x in row]
        for row, inverse_norm in zip(values, inverse_norms, strict=True)
    ]


def backpropagate_norm(gradient, values, width_bits):
    output = []
    for dys, xs, ys in zip(gradient, values, normalize_rows(values), strict=True):
        mean = shift_rounded(sum_products(dys, ys), 16 + width_bits)
        projected = [dy - shift_rounded(y * mean, 16) for dy, y in zip(dys, ys, strict=True)]
        inverse_norm = compute_inverse_norm(xs)
        output.append([shift_rounded(value * inverse_norm, 16) for value in projected])
    return output


def apply_softmax(scores, is_causal):
    output = []
    for row_index, row in enumerate(scores):
        visible = row[: row_index % len(row) + 1] if is_causal else row
        peak = max(visible)
        exponentials = [EXPONENTIALS[min(shift_rounded(peak - x, 8), 4095)] for x in visible]
        reciprocal = 2**60 // sum(exponentials)
        probabilities = [shift_rounded(value * reciprocal, 44) for value in exponentials]
        output.append(probabilities + [0] * (len(row) - len(visible)))
    return output


def backpropagate_softmax(gradient, probabilities):
    output = []
    for dps, ps in zip(gradient, probabilities, strict=True):
        mean = shift_rounded(sum_products(dps, ps), 16)
        output.append([shift_rounded(p * (dp - mean), 16) for dp, p in zip(dps, ps, strict=True)])
    return output


def subtract_targets(probabilities, tokens):
    targets = [token for window in tokens for token in window[1:]]
    return [
        [p - 2**16 * (column == target) for column, p in enumerate(row)]
        for row, target in zip(probabilities, targets, strict=True)
    ]


def sum_by_token(gradient, tokens):
    return sum_groups(gradient, [token for window in tokens for token in window[:-1]], 256)


def sum_by_position(gradient, context_length):
    positions = [index % context_length for index in range(len(gradient))]
    return sum_groups(gradient, positions, context_length)


def update_tensor(tensor, gradient):
    values = flatten_rows(gradient)
    gain = 2**21 // (isqrt(sum_products(values, values) // len(values)) + 1)
    return map_elements(
        lambda w, g: saturate_value(w - shift_rounded(g * gain, 16), 2**19), tensor, gradient
    )


def apply_operation(name, inputs, arguments):
    """Run the function `name` of this module, and saturate its output."""
    output = globals()[name](*inputs, *arguments)
    return map_elements(lambda value: saturate_value(value, 2**22), output)
