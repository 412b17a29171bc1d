// Reads from the replica that served the page.

const REQUEST_TIMEOUT_MS = 5000;

export class RequestError extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

export async function fetchJson(path, parameters = {}) {
  const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, {
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw new RequestError(body);
  return body;
}

export async function fetchReplicaUrls() {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch("dashboard/replicas.json", { signal });
  return response.ok ? response.json() : null;
}

/** Return a `fetchJson` pinned to the epoch of `position`, so that a page never mixes lineages. */
export function createPinnedReader(position) {
  return (path, parameters) =>
    fetchJson(path, { ...parameters, epoch: position.epoch, min_log_index: position.log_index });
}

/** Return the incidents, whose `convictions` include the ended ones, in the ledger's order. */
export async function fetchIncidents(read) {
  const incidents = await read("incidents");
  const pardoned = incidents.pardons.map(({ conviction }) => ({ ...conviction, isPardoned: true }));
  const convictedIndexes = new Set(incidents.convictions.map((item) => item.participant_index));
  const readmitted = incidents.probations.map(({ conviction }) => ({
    ...conviction,
    isReadmitted: true,
    isConvictedAgain: convictedIndexes.has(conviction.participant_index),
  }));
  const convictions = [...incidents.convictions, ...pardoned, ...readmitted];
  return { ...incidents, convictions: convictions.sort((a, b) => a.log_index - b.log_index) };
}

export function getLastOpenedRound(status) {
  return status.final_round + status.non_final_round_count;
}

/** Return the summaries from `firstRound` to `lastRound`. A replica may shorten each reply. */
export async function fetchRounds(read, firstRound, lastRound, stride = 1) {
  const rounds = [];
  for (let next = Math.max(1, firstRound); next <= lastRound;) {
    const maxCount = Math.floor((lastRound - next) / stride) + 1;
    const reply = await read("rounds", { first_round: next, max_count: maxCount, stride });
    if (reply.rounds.length === 0) break;
    rounds.push(...reply.rounds);
    next += reply.rounds.length * stride;
  }
  return rounds;
}
