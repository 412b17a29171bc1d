// The list of participants, and the page of one host or auditor.

import { fetchIncidents, getLastOpenedRound } from "./api.js";
import { createOffenceLink } from "./dispute_pages.js";
import {
  NO_VALUE,
  PAGE_SIZE,
  checkOffset,
  createBadge,
  createCode,
  createDetails,
  createElement,
  createInlineList,
  createLink,
  createNote,
  createPager,
  createParticipantLink,
  createRoundLink,
  createSection,
  createTable,
  createUserText,
  formatCount,
  formatDuration,
} from "./elements.js";
import { createSlotTable } from "./round_pages.js";

function formatRoles(participant) {
  const roles = [participant.is_host && "host", participant.is_auditor && "auditor"];
  return roles.filter(Boolean).join(", ");
}

function createStateBadge(participant) {
  if (participant.conviction) {
    const state = participant.probation === "pending" ? "probation_pending" : "banned";
    return createBadge(state, "convicted");
  }
  if (participant.is_revoked) return createBadge("revoked");
  if (participant.probation === "active") return createBadge("probation", "delayed");
  return createBadge(participant.absenceMs === 0 ? "online" : "offline");
}

function formatLastSeen({ absenceMs }) {
  if (absenceMs === null) return "not since this replica started";
  return absenceMs === 0 ? "now" : `${formatDuration(absenceMs)} ago`;
}

/** The tables list only the current lineage, which that work has left. */
function describeStruckWork(offences, rollbacks) {
  const notes = rollbacks
    .filter((rollback) => offences.some((item) => item.log_index === rollback.log_index))
    .map(({ first_round: number, log_index: index }) =>
      createElement(
        "div",
        {},
        "Its work from round ",
        createRoundLink(number),
        " until its ",
        createLink(`disputes/${index}`, "conviction"),
        " was struck, and is not listed below.",
      ),
    );
  return notes.length > 0 && { "Struck work": notes };
}

export async function renderParticipants({ read, offset }) {
  const page = await read("participants", { offset, max_count: PAGE_SIZE });
  checkOffset(offset, page.total_count, "participants");
  const rows = page.participants.map((item, index) => ({
    ...item,
    absenceMs: page.absences_ms[index],
  }));
  const table = createTable(rows, "Nobody is enrolled.", {
    Participant: (participant) => createParticipantLink(participant.participant_index),
    Roles: formatRoles,
    State: createStateBadge,
    "Last seen": formatLastSeen,
    "Credited rounds": (participant) => formatCount(participant.credited_round_count),
    "Public key": (participant) => createCode(participant.public_key),
  });
  const aside = createPager("participants", offset, page.total_count);
  return [createSection("Participants", { aside }, table)];
}

export async function renderParticipant({ read, status, lastRound, number }) {
  const path = `participants/${number}`;
  const pageEnd = Math.max(1, lastRound ?? getLastOpenedRound(status));
  const [participant, profile, page, { advisories, convictions, rollbacks }] = await Promise.all([
    read(path),
    read(`profiles/${number}`),
    read(`${path}/slots`, { last_round: pageEnd, skips_idle_rounds: 1 }),
    fetchIncidents(read),
  ]);
  participant.absenceMs = page.absence_ms;
  const pager = createInlineList(
    lastRound !== null && createLink(path, "Latest"),
    page.last_round > 0 && createNote(`rounds ${page.first_round} to ${page.last_round}`),
    page.first_round > 1 && createLink(`${path}?last_round=${page.first_round - 1}`, "Earlier"),
  );
  const emptyText = "None in these rounds.";
  const slotTable = createSlotTable(page.slots.toReversed(), advisories, emptyText, {
    Round: (slot) => createRoundLink(slot.round_number),
  });
  const auditTable = createTable(page.audits.toReversed(), emptyText, {
    Round: (item) => createRoundLink(item.round_number),
    "Counted passes": (item) => formatCount(item.passed_count),
    Pending: (item) => formatCount(item.pending_count),
  });
  const auditNote = createNote(
    "join also counts passes that add no assurance: late, duplicate and best-effort ones, ",
    "and those of abandoned work.",
  );
  const inheritedCount = profile.inherited_credit.round_count;
  const offences = convictions.filter((item) => item.participant_index === number);
  return [
    createElement("h1", {}, `Participant ${number}`, createStateBadge(participant)),
    createSection(
      "Summary",
      {},
      createDetails({
        Name: profile.is_hidden ? createNote("hidden by the owner") : createUserText(profile.name),
        Team: createUserText(profile.team),
        Roles: formatRoles(participant),
        "Last seen": formatLastSeen(participant),
        "Latest round of its work": page.active_round ? createRoundLink(page.active_round) : NO_VALUE,
        "Credited rounds": formatCount(participant.credited_round_count),
        ...(inheritedCount > 0 && { "Credited in earlier runs": formatCount(inheritedCount) }),
        Conviction: offences.length > 0 ? createInlineList(offences.map(createOffenceLink)) : NO_VALUE,
        ...describeStruckWork(offences, rollbacks),
        "Enrolled at log index": formatCount(participant.enroll_index),
        "Public key": createCode(participant.public_key),
      }),
    ),
    participant.is_host && createSection("Contributions", { aside: pager }, slotTable),
    participant.is_auditor &&
      createSection("Audits", { aside: pager.cloneNode(true) }, auditTable, auditNote),
  ];
}
