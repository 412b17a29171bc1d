// Updates the page in place, without moving what the user points at, has focused or has selected.

const MAX_SAVED_VIEW_COUNT = 20;
const HOLDABLE_SELECTOR = "tbody, .graph";
// By the id in `history.state`.
const savedViews = new Map();
// Where to scroll once the current view has content. A reload keeps only that of a view.
let pendingScrollTop = null;

function isInUse(element) {
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(element, true);
  // On a touch screen, `:hover` outlasts a tap.
  const isHovered = element.matches(":hover") && !matchMedia("(pointer: coarse)").matches;
  return isSelected || isHovered || element.matches(":has(:focus-visible)");
}

/** Identify each child by its key or label, or else by its position among those of its type. */
function mapChildrenByKey(parent) {
  const counts = new Map();
  return new Map(
    [...parent.childNodes].map((node) => {
      const label = node.nodeName === "SECTION" ? node.ariaLabel : node.dataset?.key;
      const kind = `${node.nodeName} ${label}`;
      counts.set(kind, (counts.get(kind) ?? 0) + 1);
      return [`${kind} ${counts.get(kind)}`, node];
    }),
  );
}

function updateNode(current, next) {
  if (current.isEqualNode(next)) return;
  if (current.nodeType === Node.TEXT_NODE) {
    current.data = next.data;
    return;
  }
  // Rows of two lineages must never stand side by side.
  const canHold = current.dataset.lineage === next.dataset.lineage;
  for (const name of current.getAttributeNames()) {
    if (!next.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) current.setAttribute(name, value);
  updateChildren(current, next, canHold);
}

export function updateChildren(current, next, canHold = false) {
  const [children, nextChildren] = [current, next].map(mapChildrenByKey);
  const hasOtherKeys = String([...children.keys()]) !== String([...nextChildren.keys()]);
  const section = canHold && current.matches(HOLDABLE_SELECTOR) && current.closest("section");
  if (hasOtherKeys && section && isInUse(section)) {
    section.classList.add("held");
    for (const [key, child] of children) updateNode(child, nextChildren.get(key) ?? child);
    return;
  }
  for (const [key, child] of children) if (!nextChildren.has(key)) child.remove();
  for (const [index, [key, nextChild]] of [...nextChildren].entries()) {
    const child = children.get(key) ?? nextChild;
    const occupant = current.childNodes[index] ?? null;
    if (child !== occupant) current.insertBefore(child, occupant);
    if (child !== nextChild) updateNode(child, nextChild);
  }
}

/** If content above the section in use changes its height, scroll by the difference. */
export function updateMain(main, next, lineage) {
  for (const element of next.querySelectorAll(HOLDABLE_SELECTOR)) element.dataset.lineage = lineage;
  const sections = [...main.querySelectorAll("section")];
  const anchor = main.querySelector("section:hover") ?? sections.find(isInUse);
  const top = anchor?.getBoundingClientRect().top;
  updateChildren(main, next);
  if (anchor?.isConnected) scrollBy(0, anchor.getBoundingClientRect().top - top);
  if (pendingScrollTop !== null) scrollTo(0, pendingScrollTop);
  pendingScrollTop = null;
}

/** A browser that blocks site data throws at any access to the storage. */
function accessStorage(access) {
  try {
    return access(sessionStorage);
  } catch {
    return null;
  }
}

export function saveScrollTop(viewId) {
  accessStorage((storage) => storage.setItem(viewId, pendingScrollTop ?? scrollY));
}

export function saveView(viewId, main, readTime) {
  const { anchorNode, anchorOffset, focusNode, focusOffset } = getSelection();
  saveScrollTop(viewId);
  savedViews.delete(viewId);
  savedViews.set(viewId, {
    nodes: [...main.childNodes],
    readTime,
    scrollTop: scrollY,
    focused: document.activeElement,
    selection: anchorNode && [anchorNode, anchorOffset, focusNode, focusOffset],
  });
  if (savedViews.size > MAX_SAVED_VIEW_COUNT) savedViews.delete(savedViews.keys().next().value);
}

/** Show a history entry as the user left it, or an empty page. Return when it was read. */
export function restoreView(viewId, main) {
  const view = savedViews.get(viewId);
  main.replaceChildren(...(view?.nodes ?? []));
  view?.focused?.focus({ preventScroll: true });
  if (view?.selection) getSelection().setBaseAndExtent(...view.selection);
  scrollTo(0, view?.scrollTop ?? 0);
  const storedTop = main.hasChildNodes() ? null : accessStorage((storage) => storage.getItem(viewId));
  pendingScrollTop = storedTop === null ? null : Number(storedTop);
  return view?.readTime ?? null;
}
