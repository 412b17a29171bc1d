// Open disputes, convictions and advisories, and the evidence behind one conviction.

import {
  NO_VALUE,
  PAGE_SIZE,
  createCode,
  createDetails,
  createElement,
  createLink,
  createNote,
  createPager,
  createParticipantLink,
  createRoundLink,
  createSection,
  createTable,
  formatCount,
  formatName,
} from "./elements.js";

export function createOffenceLink(conviction) {
  return createLink(`disputes/${conviction.log_index}`, formatName(conviction.offence));
}

function describeRollback(rollback) {
  if (!rollback) return NO_VALUE;
  return `from round ${rollback.first_round}, starting epoch ${rollback.epoch}`;
}

/** List the newest conviction first. */
export function createConvictionTable({ convictions, rollbacks }, offset = 0, maxCount = Infinity) {
  const rows = convictions.toReversed().slice(offset, offset + maxCount);
  return createTable(rows, "Nobody has been convicted.", {
    Participant: (conviction) => createParticipantLink(conviction.participant_index),
    Offence: createOffenceLink,
    Round: (conviction) => createRoundLink(conviction.slot.round_number),
    Operation: (conviction) => createCode(conviction.operation_name),
    Rollback: (conviction) =>
      describeRollback(rollbacks.find((rollback) => rollback.log_index === conviction.log_index)),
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
      "Log index": (advisory) => formatCount(advisory.log_index),
    }),
  );
}

export async function renderDisputes({ read, offset }) {
  const [{ disputes }, incidents] = await Promise.all([read("disputes"), read("incidents")]);
  const disputeTable = createTable(disputes, "No dispute is open.", {
    Round: (dispute) => createRoundLink(dispute.header.slot.round_number),
    Accused: (dispute) => createParticipantLink(dispute.header.executor_index),
    Challenger: (dispute) => createParticipantLink(dispute.challenger_index),
    "Opened at log index": (dispute) => formatCount(dispute.open_index),
  });
  return [
    createAdvisorySection(incidents.advisories),
    createSection("Open disputes", {}, disputeTable),
    createSection(
      "Convictions",
      { aside: createPager("disputes", offset, incidents.convictions.length) },
      createConvictionTable(incidents, offset, PAGE_SIZE),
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

export async function renderEvidence({ read, number }) {
  const [{ evidence }, incidents] = await Promise.all([
    read(`evidence/${number}`),
    read("incidents"),
  ]);
  const { header, exchange_count: exchangeCount } = evidence;
  const convictions = incidents.convictions.filter((item) => item.log_index === number);
  return [
    createElement("h1", {}, `Evidence at log index ${formatCount(number)}`),
    createSection("Convictions", {}, createConvictionTable({ ...incidents, convictions })),
    evidence.false_operations.map((operation) => createOperationSection(operation, exchangeCount)),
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
