import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { verifyCertificate } from "./certificate.js";
import { computeChainDigest, decodeCommands, verifySignatures } from "./ledger.js";
import { computeRoot, encode, hashBytes, hashValues, toHex } from "./primitives.js";

const vectors = JSON.parse(readFileSync(new URL("../../docs/vectors.json", import.meta.url)));
const fromHex = (text) => Buffer.from(text, "hex");
const entries = vectors.ledger.entries.map(fromHex);
const ownerKey = fromHex(vectors.manifest.value.owner_key);
const certificate = verifyCertificate(fromHex(vectors.certificate.file), ownerKey);
const { run } = certificate;

test("primitives", () => {
  for (const { value, encoding } of vectors.encodings) assert.equal(toHex(encode(value)), encoding);
  for (const { domain, data, digest } of vectors.digests) {
    assert.equal(toHex(hashBytes(domain, fromHex(data))), digest);
  }
  for (const { leaves, root } of vectors.merkle_trees) {
    assert.equal(toHex(computeRoot(leaves.map(fromHex))), root);
  }
});

test("manifest", () => {
  assert.equal(toHex(run.id), vectors.manifest.run_id);
  const digest = hashValues("checkpoint", ...run.initialCheckpoint.map(computeRoot));
  assert.equal(toHex(digest), vectors.manifest.checkpoint_digest);
});

test("version 2", () => {
  const { manifest, certificate: { file } } = vectors.version_2;
  const { id, isSelective } = verifyCertificate(fromHex(file), ownerKey).run;
  assert.deepEqual([toHex(id), isSelective], [manifest.run_id, true]);
});

test("ledger", () => {
  for (const [index, link] of vectors.ledger.links.entries()) {
    assert.equal(toHex(computeChainDigest(run.id, entries.slice(0, index))), link);
  }
  const commands = decodeCommands(entries);
  const [, lastBeaconValue] = commands.get(entries.length);
  assert.deepEqual(verifySignatures(run, commands).beaconValue, lastBeaconValue);
});

test("header", () => {
  const [, [[header]]] = [...decodeCommands(entries).values()].find(([tag]) => tag === "accept");
  const digest = hashValues("header-digest", run.id, header);
  assert.equal(toHex(digest), vectors.header.header_digest);
  assert.equal(toHex(computeRoot([digest])), toHex(certificate.contributionRoot));
});
