// The keys and the teams by their work.

import {
  PAGE_SIZE,
  checkOffset,
  createNote,
  createPager,
  createParticipantLink,
  createSection,
  createTable,
  createUserText,
  formatCount,
} from "./elements.js";

const WORK_COLUMNS = {
  "Trained steps": (item) => formatCount(item.executed_step_count),
  "Audited steps": (item) => formatCount(item.audited_step_count),
};

export async function renderRankings({ read, offset }) {
  const page = await read("rankings", { offset, max_count: PAGE_SIZE });
  checkOffset(offset, page.total_count, "ranked participants");
  const table = createTable(page.rankings, "No work is final yet.", {
    Participant: (item) => createParticipantLink(item.participant_index),
    Rank: (item) => formatCount(item.rank),
    Name: (item) => createUserText(item.name),
    Team: (item) => createUserText(item.team),
    ...WORK_COLUMNS,
  });
  const note = createNote(
    "By the local steps of final rounds, also of earlier runs. Convicted keys are not listed.",
  );
  const aside = createPager("rankings", offset, page.total_count);
  return [createSection("Rankings", { aside }, table, note)];
}

export async function renderTeams({ read, offset }) {
  const page = await read("teams", { offset, max_count: PAGE_SIZE });
  checkOffset(offset, page.total_count, "teams");
  const table = createTable(page.teams, "No key with final work has a team.", {
    Team: (item) => createUserText(item.team),
    Rank: (item) => formatCount(item.rank),
    Keys: (item) => formatCount(item.key_count),
    ...WORK_COLUMNS,
  });
  const note = createNote("By the work of the keys that name the team now. Any key can join one.");
  return [createSection("Teams", { aside: createPager("teams", offset, page.total_count) }, table, note)];
}
