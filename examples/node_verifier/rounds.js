// "Final rounds" of docs/reference/formats.md.
import { ensure } from "./primitives.js";

export const buildCheckpoint = (results) => [
  results.map(([, , weights]) => weights),
  results.map(([, , , optimizer]) => optimizer),
];

/** Returns the first field of the command at `logIndex`, or undefined if it has another tag. */
export function followReference(commands, logIndex, expectedTag) {
  const [tag, field] = commands.get(logIndex) ?? [];
  return tag === expectedTag ? field : undefined;
}

/** Returns the log indexes of the effective `finalize` commands, and the last round's checkpoint. */
export function findFinalRounds(run, commands, lastRoundNumber) {
  const stripeCount = run.initialCheckpoint[0].length;
  const resultsBySeal = new Map();
  const finalizesByRound = new Map();
  for (const [logIndex, [tag, sealIndex, results]] of commands) {
    if (tag === "commit" && results.length === stripeCount && !resultsBySeal.has(sealIndex)) {
      resultsBySeal.set(sealIndex, results);
    } else if (tag === "finalize") {
      const openIndex = followReference(commands, sealIndex, "seal");
      finalizesByRound.set(followReference(commands, openIndex, "open"), { logIndex, sealIndex });
    }
  }
  const finalizeIndexes = new Set();
  let checkpoint = run.initialCheckpoint;
  for (let roundNumber = 1; roundNumber <= lastRoundNumber; roundNumber++) {
    const { logIndex, sealIndex } = finalizesByRound.get(roundNumber) ?? {};
    ensure(resultsBySeal.has(sealIndex), `the ledger does not finalize round ${roundNumber}`);
    finalizeIndexes.add(logIndex);
    checkpoint = buildCheckpoint(resultsBySeal.get(sealIndex));
  }
  return { finalizeIndexes, checkpoint };
}
