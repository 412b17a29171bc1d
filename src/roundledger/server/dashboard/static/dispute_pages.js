// Open disputes, convictions and advisories, and the evidence behind one conviction.

import { RequestError, fetchIncidents } from "./api.js";
import {
  NO_VALUE,
  PAGE_SIZE,
  checkOffset,
  createCode,
  createDetails,
  createElement,
  createInlineList,
  createLink,
  createNote,
  createPager,
  createParticipantLink,
  createProse,
  createRoundLink,
  createSection,
  createTable,
  formatCount,
  formatName,
} from "./elements.js";

const MAX_LATER_ROLLBACKS = 8;

/** The evidence and the round of such a conviction are those of an ancestor or a successor. */
export function isOfRelatedRun(conviction) {
  return conviction.offence === "related_run";
}

export function createOffenceLink(conviction) {
  const link = isOfRelatedRun(conviction)
    ? createElement("span", {}, "convicted in an earlier or later run")
    : createLink(`disputes/${conviction.log_index}`, formatName(conviction.offence));
  if (conviction.isReadmitted) {
    const note = createNote("returned on probation", conviction.isConvictedAgain && "; convicted again");
    return createInlineList(link, note);
  }
  return conviction.isPardoned ? createInlineList(link, createNote("pardoned")) : link;
}

export function filterWithdrawals(withdrawals, number) {
  return withdrawals.filter(
    ({ first_round: first, last_round: last }) => first <= number && number <= (last ?? number),
  );
}

/** Return why `fetch` refuses the checkpoint of round `number`, as labels. */
export function listObjections(incidents, number) {
  const hasAdvisory = incidents.advisories.some(({ slot }) => slot.round_number <= number);
  return [
    (hasAdvisory || listAncestorNotices(incidents).length > 0) && "advisory",
    filterWithdrawals(incidents.withdrawals, number).length > 0 && "withdrawn",
  ].filter(Boolean);
}

/** Return the committed rounds that `rollback` summed again, and those that it recomputed. */
export function findRollbackRanges(rollback, { rollbacks, taints }, policy) {
  const first = rollback.first_round;
  const getLastRound = (item) => item.first_round + item.abandoned.length - 1;
  const last = getLastRound(rollback);
  // A taint also reaches the rounds that an earlier epoch abandoned and has not committed again.
  const earlier = rollbacks.filter((item) => item.epoch < rollback.epoch && item.abandoned.length);
  const lastRecomputed = Math.max(last, ...earlier.slice(-1).map(getLastRound));
  const taint = taints.find(({ epoch }) => epoch === rollback.epoch);
  const split = policy.rederivation === "selective" ? (taint?.first_round ?? Infinity) : first + 1;
  return [
    { first, last: Math.min(last, split - 1), effect: "summed again" },
    { first: split, last: lastRecomputed, effect: "recomputed" },
  ].filter((range) => range.first <= range.last);
}

function describeRollback(logIndex, incidents, policy) {
  const rollback = incidents.rollbacks.find((item) => item.log_index === logIndex);
  if (!rollback) return "none";
  const ranges = findRollbackRanges(rollback, incidents, policy).map(({ first, last, effect }) =>
    first === last
      ? ["round ", createRoundLink(first), ` ${effect}`]
      : ["rounds ", createRoundLink(first), " to ", createRoundLink(last), ` ${effect}`],
  );
  const effects = ranges.length > 0 ? joinContents(ranges, ", ") : "no committed round changed";
  return [`epoch ${rollback.epoch}: `, effects];
}

const joinContents = (items, separator) => items.map((item, index) => [index > 0 && separator, item]);

/** Only a game names an operation. */
function describeOperation({ offence, operation_name: name }) {
  if (name || ["equivocation", "related_run"].includes(offence)) return createCode(name);
  return createNote("none: the referee re-executed the slot");
}

/** List the newest conviction first. */
export function createConvictionTable(incidents, policy, offset = 0, maxCount = Infinity) {
  const rows = incidents.convictions.toReversed().slice(offset, offset + maxCount);
  return createTable(rows, "Nobody has been convicted.", {
    Participant: (conviction) => createParticipantLink(conviction.participant_index),
    Offence: createOffenceLink,
    Round: (item) => (isOfRelatedRun(item) ? NO_VALUE : createRoundLink(item.slot.round_number)),
    Operation: describeOperation,
    Rollback: (conviction) => describeRollback(conviction.log_index, incidents, policy),
    "Log index": (conviction) => formatCount(conviction.log_index),
  });
}

export function createAdvisorySection(advisories) {
  if (advisories.length === 0) return null;
  const warning = "A final round holds a proved fake, which affects all checkpoints from it on.";
  return createSection(
    "Advisories",
    {},
    createElement("div", { class: "reason convicted" }, warning),
    createTable(advisories, "", {
      Round: (advisory) => createRoundLink(advisory.slot.round_number),
      Executor: (advisory) => createParticipantLink(advisory.executor_index),
      Evidence: ({ log_index: index }) => createLink(`disputes/${index}`, `log index ${index}`),
    }),
  );
}

export function createWithdrawalSection(withdrawals) {
  if (withdrawals.length === 0) return null;
  const warning = "The owner says not to use the checkpoints of these rounds.";
  return createSection(
    "Withdrawn",
    {},
    createElement("div", { class: "reason convicted" }, warning),
    createTable(withdrawals, "", {
      Rounds: ({ first_round: first, last_round: last }) => `${first} ${last ? `to ${last}` : "on"}`,
      Reason: (notice) => createProse(notice.reason),
      "Use instead": ({ recommended_round: number, successor_run_id: runId }) =>
        number ? createRoundLink(number) : runId && `run ${runId}`,
    }),
  );
}

/** Return what this ledger has logged against the checkpoints on which the run is built. */
export function listAncestorNotices({ ancestors }) {
  return ancestors.flatMap(({ run_id: runId, advisories = [], withdrawals = [] }) => [
    ...advisories.map(({ slot }) => ({ runId, text: `a proved fake in round ${slot.round_number}` })),
    ...withdrawals.map(({ reason }) => ({ runId, text: `withdrawn: ${reason}` })),
  ]);
}

export function createAncestorSection(incidents) {
  const notices = listAncestorNotices(incidents);
  if (notices.length === 0) return null;
  const warning = "This run continues a checkpoint with these notices, which affect all of its own.";
  return createSection(
    "Earlier runs",
    {},
    createElement("div", { class: "reason convicted" }, warning),
    createTable(notices, "", { Run: ({ runId }) => createCode(runId), Notice: ({ text }) => createProse(text) }),
  );
}

export async function renderDisputes({ read, manifest, offset }) {
  const [{ disputes }, incidents] = await Promise.all([read("disputes"), fetchIncidents(read)]);
  checkOffset(offset, incidents.convictions.length, "convictions");
  const disputeTable = createTable(disputes, "No dispute is open.", {
    Round: (dispute) => createRoundLink(dispute.header.slot.round_number),
    Accused: (dispute) => createParticipantLink(dispute.header.executor_index),
    Challenger: (dispute) => createParticipantLink(dispute.challenger_index),
    "Opened at log index": (dispute) => formatCount(dispute.open_index),
  });
  return [
    createAncestorSection(incidents),
    createAdvisorySection(incidents.advisories),
    createWithdrawalSection(incidents.withdrawals),
    createSection("Open disputes", {}, disputeTable),
    createSection(
      "Convictions",
      { aside: createPager("disputes", offset, incidents.convictions.length) },
      createConvictionTable(incidents, manifest.policy, offset, PAGE_SIZE),
    ),
    createSection(
      "Latest rollbacks",
      {},
      createTable(incidents.rollbacks.slice(-PAGE_SIZE).toReversed(), "There has been none.", {
        Evidence: ({ log_index: index }) => createLink(`disputes/${index}`, `log index ${index}`),
        Effect: ({ log_index: index }) => describeRollback(index, incidents, manifest.policy),
      }),
    ),
  ];
}

function describeResult(result) {
  return {
    "Update digest": createCode(result.update_digest),
    "Trace commitment": createCode(result.trace_commitment),
  };
}

function createResultSection(title, result) {
  return result && createSection(title, {}, createDetails(describeResult(result)));
}

function createOperationSection(operation, exchangeCount) {
  return createSection(
    "Diverging operation",
    { aside: createNote(`found by bisection in ${exchangeCount} exchanges`) },
    createDetails({
      "Signed by": createParticipantLink(operation.party_index),
      Operation: createCode(operation.operation_name),
      "Step index": operation.step_index,
      "Operation index": operation.operation_index,
      "State before": createCode(operation.input_state_digest),
      "False state after": createCode(operation.claimed_state_digest),
      "Witness size": `${formatCount(operation.witness_bytes)} bytes`,
    }),
  );
}

const GAME_OUTCOME_TEXTS = {
  exposes_data: "A claim is false. Its proof would hold training data, so the ledger omits it.",
  oversized_witness: "The operation's inputs are too large for a proof.",
  silence: "A party did not answer. After the verdict, that is no offence.",
  invalid_answer: "An answer was invalid.",
  replaced_data: "No game is played about a slot that reads a replacement of excluded data.",
  unconfirmed: "The referee confirmed no proof against a convicted party.",
};

/** Describe a game that has continued after the verdict, unless it gave a proof. */
function createGameSection({ game, is_game_open: isOpen }) {
  if (isOpen) return createSection("Bisection", {}, createNote("It continues, and holds no round."));
  if (!game || game.outcome === "proved") return null;
  const [start, stop] = game.operation_range ?? [];
  const parties = (game.party_indexes ?? []).map((index) => createParticipantLink(index));
  return createSection(
    "Bisection",
    {},
    createNote(GAME_OUTCOME_TEXTS[game.outcome]),
    createDetails({
      Party: parties.length > 0 ? joinContents(parties, ", ") : NO_VALUE,
      "Last question": game.question ?? NO_VALUE,
      "Step index": game.step_index ?? NO_VALUE,
      "Operation indexes": game.operation_range ? `${start} to ${stop - 1}` : NO_VALUE,
      Operation: game.operation_name ? createCode(game.operation_name) : NO_VALUE,
    }),
  );
}

/** Return the class and the text of the verdict on the header's executor. */
function judgeExecutor({ header, reexecution, ...evidence }) {
  const isExecutor = (operation) => operation.party_index === header.executor_index;
  const isConfirmed = (name) => reexecution[name] === header[name];
  if (evidence.conflicting_header) return ["failed", "signed two different headers for one slot."];
  if (evidence.is_varying) return ["delayed", "is not at fault: the referee's own result varies."];
  if (reexecution && ["update_digest", "trace_commitment"].every(isConfirmed)) {
    return ["active", "was right: the referee's re-execution gave the same result."];
  }
  if (reexecution || evidence.false_operations.some(isExecutor)) {
    return ["failed", "was wrong: its update is a proved fake."];
  }
  return ["active", "won the dispute: its challenger signed a false operation."];
}

function createVerdictSection(evidence, rollbackText) {
  const [state, text] = judgeExecutor(evidence);
  const executor = createParticipantLink(evidence.header.executor_index);
  return createSection(
    "Verdict",
    {},
    createElement("div", { class: `reason ${state}` }, "Participant ", executor, ` ${text}`),
    createDetails({ Rollback: rollbackText }),
  );
}

/**
 * The referee's check of a struck update can start another rollback, which convicts nobody. So can
 * a presumption, which names no key: it counts if it starts in a round that the verdict abandoned.
 */
async function findLaterRollbacks(read, logIndex, { rollbacks, convictions }) {
  const listOffenders = (index) =>
    convictions.filter((item) => item.log_index === index).map((item) => item.participant_index);
  const indexes = rollbacks
    .map((rollback) => rollback.log_index)
    .filter((index) => index > logIndex && listOffenders(index).length === 0)
    .slice(0, MAX_LATER_ROLLBACKS);
  const replies = await Promise.all(indexes.map((index) => read(`evidence/${index}`)));
  const findRollback = (index) => rollbacks.find((item) => item.log_index === index);
  const own = findRollback(logIndex);
  const isAbandoned = (number) =>
    own && own.first_round <= number && number <= own.first_round + own.abandoned.length;
  return indexes.filter((index, offset) => {
    const { header, presumed_count: presumedCount } = replies[offset].evidence;
    return presumedCount
      ? listOffenders(logIndex).length > 0 && isAbandoned(findRollback(index).first_round)
      : listOffenders(logIndex).includes(header?.executor_index);
  });
}

/** Evidence against a key that is convicted already adds no conviction, so show the earlier one. */
function createOffenderSection(evidence, logIndex, incidents, policy) {
  const offenders = evidence.false_operations.map((operation) => operation.party_index);
  if (judgeExecutor(evidence)[0] === "failed") offenders.push(evidence.header.executor_index);
  const logged = incidents.convictions.filter((item) => item.log_index <= logIndex);
  const latest = offenders.map((index) => logged.findLast((item) => item.participant_index === index));
  const convictions = logged.filter((item) => item.log_index === logIndex || latest.includes(item));
  const hasEarlier = convictions.some((item) => item.log_index < logIndex);
  return createSection(
    "Convictions",
    { aside: hasEarlier && createNote("The offender was convicted before this evidence.") },
    convictions.length > 0
      ? createConvictionTable({ ...incidents, convictions }, policy)
      : createNote("This evidence convicted nobody."),
  );
}

/** Such an entry holds no header. */
function createCauseSection({ presumed_count: count }, rollbackText) {
  const text = count
    ? `The referee had no time to check ${formatCount(count)} struck contributions, and presumed them false. That convicts nobody.`
    : "An earlier or later run has convicted the key. That run has the evidence.";
  return createSection("Cause", {}, createNote(text), createDetails({ Rollback: rollbackText }));
}

export async function renderEvidence({ read, manifest, number }) {
  if (number === 0) {
    throw new RequestError({ code: "not_found", message: "no conviction has log_index=0" });
  }
  const [{ evidence }, incidents] = await Promise.all([
    read(`evidence/${number}`),
    fetchIncidents(read),
  ]);
  const { header, exchange_count: exchangeCount } = evidence;
  const rollbackTexts = [number, ...(await findLaterRollbacks(read, number, incidents))].map(
    (index) => describeRollback(index, incidents, manifest.policy),
  );
  const title = createElement("h1", {}, `Evidence at log index ${formatCount(number)}`);
  const rollbackText = joinContents(rollbackTexts, "; then ");
  if (!header) return [title, createCauseSection(evidence, rollbackText)];
  return [
    title,
    createVerdictSection(evidence, rollbackText),
    createOffenderSection(evidence, number, incidents, manifest.policy),
    evidence.false_operations.map((operation) => createOperationSection(operation, exchangeCount)),
    createGameSection(evidence),
    createSection(
      "Disputed header",
      {},
      createDetails({
        Round: createRoundLink(header.slot.round_number),
        Host: createParticipantLink(header.slot.host_index),
        Executor: createParticipantLink(header.executor_index),
        "Base weights": createCode(header.slot.base_digest),
        ...describeResult(header),
      }),
    ),
    createResultSection("Second header for the same slot", evidence.conflicting_header),
    createResultSection("Result of the referee's re-execution", evidence.reexecution),
  ];
}
