// "Primitives" of docs/reference/formats.md. A record is a plain array, and bytes are a Uint8Array.
import { createPublicKey, verify } from "node:crypto";
import * as msgpack from "@msgpack/msgpack";
import { blake3 } from "@noble/hashes/blake3";

const DIGEST_BYTES = 32;

export function ensure(condition, message) {
  if (!condition) throw new Error(message);
}

export const toHex = (bytes) => Buffer.from(bytes).toString("hex");
export const encode = (value) => Buffer.from(msgpack.encode(value, { sortKeys: true }));
export const isEqual = (left, right) => encode(left).equals(encode(right));

export function decode(bytes) {
  const value = msgpack.decode(bytes);
  ensure(encode(value).equals(bytes), "the encoding is not canonical");
  return value;
}

const addPrefix = (domain, parts) =>
  Buffer.concat([Buffer.from(`roundledger/1/${domain}\0`), ...parts]);

export const hashBytes = (domain, ...parts) => blake3(addPrefix(domain, parts));
export const hashValues = (domain, ...values) => hashBytes(domain, encode(values));

/** Returns the body of a `Signed(T)` if `publicKey` signed it. */
export function verifySigned(runId, domain, [body, signature], publicKey) {
  const x = Buffer.from(publicKey).toString("base64url");
  const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } });
  const message = addPrefix(domain, [runId, encode(body), signature.subarray(64)]);
  ensure(verify(null, message, key, signature.subarray(0, 64)), `invalid ${domain} signature`);
  return body;
}

export function computeRoot(leaves) {
  let level = leaves.map((leaf) => hashBytes("merkle-leaf", leaf));
  while (level.length > 1) {
    const parents = [];
    for (let index = 0; index < level.length; index += 2) {
      const [left, right] = level.slice(index, index + 2);
      parents.push(right ? hashBytes("merkle-node", left, right) : left);
    }
    level = parents;
  }
  const leafCount = Buffer.alloc(8);
  leafCount.writeBigUInt64BE(BigInt(leaves.length));
  return hashBytes("merkle-root", leafCount, ...level);
}

export const hashCheckpoint = (checkpoint) => hashValues("checkpoint", ...checkpoint.map(computeRoot));

export function decodeRecordFile(kind, bytes, versions = [1]) {
  const firstLine = versions
    .map((version) => Buffer.from(`roundledger ${kind} ${version}\n`))
    .find((line) => line.equals(bytes.subarray(0, line.length)));
  ensure(firstLine, `not a version ${versions.join(" or ")} ${kind} file`);
  const payload = bytes.subarray(firstLine.length, -DIGEST_BYTES);
  const checksum = bytes.subarray(-DIGEST_BYTES);
  ensure(isEqual(hashBytes("file", payload), checksum), `wrong checksum in a ${kind} file`);
  return decode(payload);
}
