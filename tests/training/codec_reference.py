"""The codecs and the outer optimizer of docs/reference/codecs.md, in plain Python integers."""

from bisect import bisect_right
from fractions import Fraction
from itertools import accumulate
from math import isqrt

from roundledger.protocol.recipe import CodecName
from roundledger.protocol.schedule import compute_rate_ppm

CHUNK_SIZE = 4096


def clamp(value, lowest, highest):
    return min(max(value, lowest), highest)


def copy_sign(magnitude, value):
    return -magnitude if value < 0 else magnitude


def divide_up(numerator, denominator):
    return -(-numerator // denominator)


def divide_rounded(numerator, denominator):
    return (numerator + denominator // 2) // denominator


def sum_squares(values):
    return sum(value * value for value in values)


def fit_scale(values, codes, energy_limit, max_scale):
    correlation = sum(value * code for value, code in zip(values, codes, strict=True))
    energy = sum_squares(codes)
    return min(divide_rounded(correlation, energy), isqrt(energy_limit // energy), max_scale)


class ReferenceCodec:
    def encode(self, values, norm_cap):
        records = []
        for start in range(0, len(values), CHUNK_SIZE):
            chunk = [clamp(value, -(2**20), 2**20) for value in values[start : start + CHUNK_SIZE]]
            energy_limit = (norm_cap or 2**21) ** 2 * len(chunk)
            scale, codes = self.quantize(chunk, energy_limit) if any(chunk) else (0, chunk)
            if not scale or not any(codes):
                scale, codes = 0, [0] * len(chunk)
            records.append(scale.to_bytes(2, "little") + self.pack_codes(codes))
        return b"".join(records)

    def decode(self, payload, parameter_count, norm_cap=None):
        """Return the values, or None if the payload is invalid."""
        values, offset = [], 0
        for start in range(0, parameter_count, CHUNK_SIZE):
            value_count = min(CHUNK_SIZE, parameter_count - start)
            stop = offset + 2 + len(self.pack_codes([0] * value_count))
            scale = int.from_bytes(payload[offset : offset + 2], "little")
            body, offset = payload[offset + 2 : stop], stop
            codes = self.unpack_codes(body, value_count)
            chunk = [scale * code for code in codes]
            if self.pack_codes(codes) != body or scale > self.max_scale:
                return None
            if bool(scale) != any(codes):
                return None
            if norm_cap and sum_squares(chunk) > norm_cap**2 * value_count:
                return None
            values += chunk
        return values


class Int8Reference(ReferenceCodec):
    max_scale = 8257

    def quantize(self, values, energy_limit):
        scale = divide_up(max(map(abs, values)), 127)
        codes = [copy_sign((abs(value) + (scale - 1) // 2) // scale, value) for value in values]
        energy = sum_squares(codes)
        if scale**2 * energy > energy_limit:
            scale = isqrt(energy_limit // energy) + 1
            numerator, denominator = isqrt(energy_limit), isqrt(scale**2 * energy) + 1
            codes = [copy_sign(abs(code) * numerator // denominator, code) for code in codes]
        return scale, codes

    def pack_codes(self, codes):
        return bytes(code % 256 for code in codes)

    def unpack_codes(self, body, value_count):
        return [max((byte + 128) % 256 - 128, -127) for byte in body]


class TernaryReference(ReferenceCodec):
    max_scale = 65535

    def quantize(self, values, energy_limit):
        total, count = sum(map(abs, values)), sum(map(bool, values))
        codes = [copy_sign(int(4 * count * abs(value) > 3 * total), value) for value in values]
        return fit_scale(values, codes, energy_limit, self.max_scale), codes

    def pack_codes(self, codes):
        width = divide_up(len(codes), 5)
        return bytes(
            sum(code % 3 * 3**position for position, code in enumerate(codes[index::width]))
            for index in range(width)
        )

    def unpack_codes(self, body, value_count):
        codes = [(0, 1, -1)[byte // 3**position % 3] for position in range(5) for byte in body]
        return codes[:value_count]


class TopKReference(ReferenceCodec):
    def __init__(self, capacity, value_bits):
        self.capacity = capacity
        self.max_code = 2 ** (value_bits - 1)
        self.max_scale = min(65535, 2**20 // self.max_code)
        self.low_bits = max(bits for bits in range(13) if capacity * 2**bits <= CHUNK_SIZE)
        self.field_bits = self.low_bits + value_bits
        self.bitmap_bytes = divide_up(capacity + CHUNK_SIZE // 2**self.low_bits - 1, 8)

    def quantize(self, values, energy_limit):
        step = divide_up(max(map(abs, values)), self.max_code)
        ranking = sorted((-abs(value), index) for index, value in enumerate(values) if value)
        codes = [0] * len(values)
        for _, index in ranking[: self.capacity]:
            value = values[index]
            codes[index] = copy_sign(max(divide_rounded(abs(value), step), 1), value)
        return fit_scale(values, codes, energy_limit, self.max_scale), codes

    def pack_codes(self, codes):
        bitmap = fields = 0
        for entry, index in enumerate(index for index, code in enumerate(codes) if code):
            high, low = divmod(index, 2**self.low_bits)
            value = 2 * (abs(codes[index]) - 1) + (codes[index] < 0)
            bitmap |= 1 << (entry + high)
            fields |= (value * 2**self.low_bits + low) << (entry * self.field_bits)
        field_bytes = divide_up(self.capacity * self.field_bits, 8)
        return bitmap.to_bytes(self.bitmap_bytes, "little") + fields.to_bytes(field_bytes, "little")

    def unpack_codes(self, body, value_count):
        bitmap = int.from_bytes(body[: self.bitmap_bytes], "little")
        fields = int.from_bytes(body[self.bitmap_bytes :], "little")
        positions = [bit for bit in range(bitmap.bit_length()) if bitmap >> bit & 1]
        codes = {}
        for entry, position in enumerate(positions[: self.capacity]):
            field = fields >> (entry * self.field_bits) & (2**self.field_bits - 1)
            value, low = divmod(field, 2**self.low_bits)
            codes[(position - entry) * 2**self.low_bits + low] = (value // 2 + 1) * (-1) ** value
        return [codes.get(index, 0) for index in range(value_count)]


class SpreadReference(TopKReference):
    def quantize(self, values, energy_limit):
        magnitudes = list(map(abs, values))
        indexes = self.select_indexes(magnitudes)
        codes = [copy_sign(int(index in indexes), value) for index, value in enumerate(values)]
        scale = divide_rounded(sum(magnitudes), len(indexes))
        return min(scale, isqrt(energy_limit // len(indexes)), self.max_scale), codes


class BalancedReference(SpreadReference):
    def select_indexes(self, magnitudes):
        scores = magnitudes + [0] * (CHUNK_SIZE - len(magnitudes))
        rows = [slice(start, start + 64) for start in range(0, CHUNK_SIZE, 64)]
        for line in rows + [slice(column, None, 64) for column in range(64)]:
            reciprocal = 2**36 // (isqrt(sum_squares(scores[line])) + 1)
            scores[line] = [score * reciprocal // 2**24 for score in scores[line]]
        ranking = sorted((-score, index) for index, score in enumerate(scores) if score)
        return {index for _, index in ranking[: self.capacity]}


class SampledReference(SpreadReference):
    def select_indexes(self, magnitudes):
        checksum = sum(weight * value for weight, value in enumerate(magnitudes, 1))
        fraction, total = checksum % 2**31 * 0x9E3779B1 // 2**16 % 2**16, sum(magnitudes)
        bounds = list(accumulate(self.capacity * value for value in magnitudes))
        points = (fraction * total // 2**16 + entry * total for entry in range(self.capacity))
        return {bisect_right(bounds, point) for point in points}


def create_reference(spec):
    if spec.name is CodecName.BALANCED:
        return BalancedReference(spec.entries_per_chunk, 1)
    if spec.name is CodecName.SAMPLED:
        return SampledReference(spec.entries_per_chunk, 1)
    if spec.name is CodecName.TOP_K:
        return TopKReference(spec.entries_per_chunk, spec.value_bits)
    return Int8Reference() if spec.name is CodecName.INT8 else TernaryReference()


def round_moment(moment):
    """Round to 11 significant bits, with ties away from zero."""
    unit = 2 ** max(abs(moment).bit_length() - 11, 0)
    return copy_sign(divide_rounded(abs(moment), unit) * unit, moment)


def pack_moment(moment):
    bit_length = abs(moment).bit_length()
    return copy_sign(bit_length * 1024 + (abs(moment) * 2**11 >> bit_length) % 1024, moment)


class ReferenceOptimizer:
    def __init__(self, recipe, weights):
        self.recipe, self.weights, self.step_count = recipe, list(weights), 0
        self.first, self.second, self.residuals = ([0] * len(weights) for _ in range(3))

    def advance_round(self, totals, update_count):
        """Apply one round's sum, and return the encoded delta."""
        self.step_count += 1
        share = compute_rate_ppm(self.recipe.schedules, self.step_count)
        rate = Fraction(share, 10**6 * 2**self.recipe.optimizer.rate_shift)
        decay = int(2**28 * rate * self.recipe.weight_decay_ppm / 10**6)
        steps = []
        for index, weight in enumerate(self.weights):
            first, second = self.first[index], self.second[index]
            mean = divide_rounded(16 * totals[index], update_count)
            first += divide_rounded(mean - first, 4)
            second += divide_rounded(mean**2 - second, min(self.step_count, 32))
            step = int(2**26 * rate) * first // (isqrt(second) + 16) - decay * weight // 2**18
            step = divide_rounded(step, 2**10) + self.residuals[index]
            steps.append(clamp(step, min(-(2**19) - weight, 0), max(2**19 - weight, 0)))
            self.first[index], self.second[index] = round_moment(first), round_moment(second)
        codec = create_reference(self.recipe.delta_codec)
        payload = codec.encode(steps, None)
        for index, delta in enumerate(codec.decode(payload, len(steps))):
            self.weights[index] += delta
            if self.recipe.optimizer.error_feedback:
                self.residuals[index] = clamp(steps[index] - delta, -32767, 32767)
        return payload

    def serialize_state(self):
        rows = [map(pack_moment, self.first), map(pack_moment, self.second)]
        rows += [self.residuals] * self.recipe.optimizer.error_feedback
        fields = [(1, 4), (len(rows), 4), (self.step_count, 8)]
        fields += [(value % 2**16, 2) for row in rows for value in row]
        return b"".join(value.to_bytes(byte_count, "little") for value, byte_count in fields)
