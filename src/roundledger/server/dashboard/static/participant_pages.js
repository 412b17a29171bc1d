// The list of participants, and the page of one host or auditor.

import { getLastOpenedRound } from "./api.js";
import { createOffenceLink } from "./dispute_pages.js";
import {
  NO_VALUE,
  PAGE_SIZE,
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
  formatCount,
} from "./elements.js";
import { createSlotTable } from "./round_pages.js";

function formatRoles(participant) {
  const roles = [participant.is_host && "host", participant.is_auditor && "auditor"];
  return roles.filter(Boolean).join(", ");
}

function createStateBadge(participant) {
  if (participant.conviction) return createBadge("convicted");
  return createBadge(participant.is_revoked ? "revoked" : "active");
}

export async function renderParticipants({ read, offset }) {
  const page = await read("participants", { offset, max_count: PAGE_SIZE });
  const table = createTable(page.participants, "Nobody is enrolled.", {
    Participant: (participant) => createParticipantLink(participant.participant_index),
    Roles: formatRoles,
    State: createStateBadge,
    "Credited rounds": (participant) => formatCount(participant.credited_round_count),
    "Public key": (participant) => createCode(participant.public_key),
  });
  const aside = createPager("participants", offset, page.total_count);
  return [createSection("Participants", { aside }, table)];
}

export async function renderParticipant({ read, status, offset, number }) {
  const path = `participants/${number}`;
  const roundCount = getLastOpenedRound(status);
  const [participant, page] = await Promise.all([
    read(path),
    read(`${path}/slots`, { last_round: Math.max(1, roundCount - offset) }),
  ]);
  const pager = createInlineList(
    offset > 0 && createLink(path, "Latest"),
    page.last_round > 0 && createNote(`rounds ${page.first_round} to ${page.last_round}`),
    page.first_round > 1 &&
      createLink(`${path}?offset=${roundCount - page.first_round + 1}`, "Earlier"),
  );
  const slotTable = createSlotTable(page.slots.toReversed(), {
    Round: (slot) => createRoundLink(slot.round_number),
  });
  return [
    createElement("h1", {}, `Participant ${number}`, createStateBadge(participant)),
    createSection(
      "Summary",
      {},
      createDetails({
        Roles: formatRoles(participant),
        "Credited rounds": formatCount(participant.credited_round_count),
        Conviction: participant.conviction ? createOffenceLink(participant.conviction) : NO_VALUE,
        "Enrolled at log index": formatCount(participant.enroll_index),
        "Public key": createCode(participant.public_key),
      }),
    ),
    participant.is_host && createSection("Contributions", { aside: pager }, slotTable),
  ];
}
