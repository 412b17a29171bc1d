// "Final rounds" and "Contributions" of docs/formats.md.
import { computeRoot, ensure, hashValues, isEqual, toHex } from "./primitives.js";

const buildCheckpoint = (results) => [
  results.map(([, , weights]) => weights),
  results.map(([, , , optimizer]) => optimizer),
];

/** Returns the first field of the command at `logIndex`, or undefined if it has another tag. */
function followReference(commands, logIndex, expectedTag) {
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

/** Returns the header digests of each final round, in increasing order of host index. */
export function findContributions(run, commands, finalizeIndexes) {
  const finalRounds = [];
  const rounds = new Map(); // The non-final rounds, by number.
  const checkpoints = [run.initialCheckpoint];
  const convicted = new Set();
  const auditsByDigest = new Map();
  let head = 0;
  let current = null;

  const hashHeader = (header) => hashValues("header-digest", run.id, header);
  const isConvicted = ([[, , hostIndex], executorIndex]) =>
    convicted.has(hostIndex) || convicted.has(executorIndex);

  function getAudits(headerDigest) {
    const key = toHex(headerDigest);
    if (!auditsByDigest.has(key)) auditsByDigest.set(key, { auditorIndexes: [], challenges: [] });
    return auditsByDigest.get(key);
  }

  function convictParticipants(indexes) {
    indexes.forEach((index) => convicted.add(index));
    for (const round of rounds.values()) {
      const remaining = new Map([...round.headers].filter(([, header]) => !isConvicted(header)));
      if (remaining.size < round.headers.size && (round === current || round.number <= head)) {
        head = round.number - 1;
        current = null;
      }
      round.headers = remaining;
    }
  }

  const handlersByTag = {
    open([number], logIndex) {
      if (number !== head + 1) return;
      const base = computeRoot(checkpoints[head][0]);
      const previous = rounds.get(number);
      const headers = previous && isEqual(previous.base, base) ? previous.headers : new Map();
      current = { number, base, headers, openIndex: logIndex };
      rounds.set(number, current);
    },
    accept([headers]) {
      for (const [header] of headers) {
        const [[number, base, hostIndex]] = header;
        if (number !== current?.number || !isEqual(base, current.base)) continue;
        if (!current.headers.has(hostIndex) && !isConvicted(header)) current.headers.set(hostIndex, header);
      }
    },
    commit([sealIndex, results]) {
      if (!current || followReference(commands, sealIndex, "seal") !== current.openIndex) return;
      if (results.length !== run.initialCheckpoint[0].length) return;
      head = current.number;
      checkpoints[head] = buildCheckpoint(results);
      current = null;
    },
    finalize(_, logIndex) {
      if (!finalizeIndexes.has(logIndex)) return;
      const number = finalRounds.length + 1;
      ensure(number <= head, `entry ${logIndex} finalizes round ${number}, which is not committed`);
      const sorted = [...rounds.get(number).headers].sort(([left], [right]) => left - right);
      finalRounds.push(sorted.map(([, header]) => hashHeader(header)));
      rounds.delete(number);
    },
    passes([passes]) {
      for (const [[auditorIndex, , digest]] of passes) getAudits(digest).auditorIndexes.push(auditorIndex);
    },
    dispute([[challenge]]) {
      const [challengerIndex, [header], result] = challenge;
      getAudits(hashHeader(header)).challenges.push({ challengerIndex, result });
    },
    confirm([[[, [header]]]]) {
      getAudits(hashHeader(header)).challenges = [];
    },
    equivocation([[[first], [second]]]) {
      const [slot, executorIndex] = first;
      if (isEqual([slot, executorIndex], second.slice(0, 2)) && !isEqual(first, second)) {
        convictParticipants([executorIndex]);
      }
    },
    verdict([[[header], fraudProofs, reexecution]]) {
      const [, executorIndex, ...headerResult] = header;
      const audits = getAudits(hashHeader(header));
      const indexes = fraudProofs.map(([, , [[partyIndex]]]) => partyIndex);
      if (reexecution && !isEqual(reexecution, headerResult)) {
        indexes.push(executorIndex, ...audits.auditorIndexes);
      }
      for (const { challengerIndex, result } of reexecution ? audits.challenges.splice(0) : []) {
        if (!isEqual(reexecution, result)) indexes.push(challengerIndex);
      }
      convictParticipants(indexes);
    },
  };

  for (const [logIndex, [tag, ...fields]] of commands) handlersByTag[tag]?.(fields, logIndex);
  return finalRounds;
}
