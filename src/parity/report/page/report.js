// The header, the list of strategies, and links of the form #NAME/COMPARISON?search=TEXT&filter=NAME,NAME&sort=-COLUMN.

const COMPARISON_KEYS = Object.keys(run.strategies[0]).filter((key) => key.includes("_vs_"));
const MAX_LISTED_FAILURE_COUNT = 2;
const MAX_INLINE_NAME_LENGTH = 14; // A longer one gets a line of its own.
const [ROW_NOUN, ROW_NOUN_PLURAL] = isServed ? ["client", "clients"] : ["strategy", "strategies"];

// Views of the whole run, with links of the form #/KEY. The page has one if it has the data element KEY.
const RUN_VIEWS = new Map([
  ["portfolio", { title: "All strategies together", createView: createPortfolioView }],
  ["profile", { title: "Where the time went", createView: createProfileView }],
].filter(([key]) => getElement(key)));

const capitalizeWord = (word) => word[0].toUpperCase() + word.slice(1);

const getSeverestVerdict = (strategy) =>
  VERDICTS.find((verdict) => COMPARISON_KEYS.some((key) => strategy[key] === verdict));
const getSeverestKey = (strategy) => COMPARISON_KEYS.find((key) => strategy[key] === getSeverestVerdict(strategy));

const hasFailed = (strategy) => REAL_VERDICTS.includes(getSeverestVerdict(strategy)) || strategy.has_failed_check || strategy.is_limit_exceeded;
const isUnusual = (strategy) => strategy.deviation >= run.unusual_deviation;

const FILTER_TITLES = { check: "failed a check", exceeded: "over a limit" };
const FILTERS = {
  ...(run.previous && { new: (strategy) => strategy.change === "new", fixed: (strategy) => strategy.change === "fixed" }),
  check: (strategy) => strategy.has_failed_check,
  exceeded: (strategy) => strategy.is_limit_exceeded,
  warning: (strategy) => strategy.has_warning,
  unusual: isUnusual,
  ...Object.fromEntries(VERDICTS.map((verdict) => [verdict, (strategy) => getSeverestVerdict(strategy) === verdict])),
};
const countStrategies = (names) => run.strategies.filter((strategy) => names.some((name) => FILTERS[name](strategy))).length;

// Numbers sort by their magnitude.
const createNumberColumn = (key, title, format, isHighlighted = () => false) => ({
  key,
  title,
  createCell: (strategy) => createHtml("span", { class: `number ${isHighlighted(strategy) ? "unusual" : ""}` }, format(strategy[key])),
  getRank: (strategy) => (strategy[key] == null ? Infinity : -Math.abs(strategy[key])),
});
const createTag = (name, text = name) => createHtml("span", { class: `tag ${name}` }, text);

// The first click on a heading sorts by ascending rank.
const COLUMNS = [
  {
    key: "name",
    title: capitalizeWord(ROW_NOUN),
    createCell: (strategy) => createHtml("span", {}, strategy.change !== "unchanged" && createChangeTag(strategy.change, hasFailed(strategy)),
      strategy.has_failed_check && createTag("check"), strategy.is_limit_exceeded && createTag("exceeded", "limit"),
      strategy.has_warning && createTag("warning"), strategy.name),
    getRank: (strategy) => strategy.name.toLowerCase().replace(/\d+/g, (digits) => digits.padStart(20, "0")),
  },
  ...COMPARISON_KEYS.map((key) =>
    ({ key, title: formatComparisonKey(key), createCell: (strategy) => createBadge(strategy[key]), getRank: (strategy) => VERDICTS.indexOf(strategy[key]) })),
  createNumberColumn("peak_position", "Peak position", formatNumber),
  createNumberColumn("peak_open_orders", "Peak orders", formatNumber),
  ...(COMPARISON_KEYS.includes("sim_vs_live") ? [
    createNumberColumn("peak_position_difference", "Peak Δ position", formatNumber),
    createNumberColumn("pnl_difference", "Δ P&L, live\u00a0−\u00a0sim", (value) => formatSigned(value, formatMoney)),
    createNumberColumn("deviation", "Deviation", formatScore, isUnusual),
  ] : []),
];

const strategyRows = new Map(run.strategies.map((strategy) => [strategy,
  createHtml("a", { class: "row", title: strategy.name, onclick: handleRowClick },
    COLUMNS.map((column) => column.createCell(strategy)))]));

// What selects and orders the rows. `sort` is a column's key, after a minus sign for the reverse order.
let listState = { search: "", filter: "", sort: "" };

const listActiveFilters = () => listState.filter.split(",").filter((name) => Object.hasOwn(FILTERS, name));
const getSortDirection = (column) => ({ [column.key]: 1, [`-${column.key}`]: -1 })[listState.sort];

function formatLink(selection) {
  const query = Object.entries(listState).filter(([, value]) => value).map(([key, value]) => `${key}=${encodeURIComponent(value)}`);
  return query.length > 0 ? `${selection}?${query.join("&")}` : selection;
}

function parseListState(hash) {
  const readValue = (key) => {
    const text = hash.match(`[?&]${key}=([^&]*)`)?.[1] ?? "";
    try {
      return decodeURIComponent(text);
    } catch {
      return text; // A typed link can have a bare percent sign.
    }
  };
  return Object.fromEntries(Object.keys(listState).map((key) => [key, readValue(key)]));
}

function changeListState(changes) {
  Object.assign(listState, changes);
  showRows();
  history.replaceState(null, "", formatLink(currentSelection));
}

// A second click reverses the order, and a third restores the order of importance.
function createHeading(column) {
  const onclick = () => changeListState({ sort: { 1: `-${column.key}`, "-1": "" }[getSortDirection(column)] ?? column.key });
  return createHtml("button", { value: column.key, onclick }, column.title);
}

let currentSelection = "#"; // The link without its query.

// Browsers ignore history changes above a rate that a held arrow key reaches, so `hash` can differ from location.hash.
function showSelectedStrategy(hash) {
  currentSelection = hash.split("?")[0] || "#";
  const [name, key] = currentSelection.slice(1).split("/");
  const view = !name && RUN_VIEWS.get(key);
  const strategy = name || view ? run.strategies.find((strategy) => strategy.name === name) : run.strategies[0];
  document.querySelector("[aria-current]")?.removeAttribute("aria-current");
  strategyRows.get(strategy)?.setAttribute("aria-current", "true");
  updateTabStop();
  if (strategy) scrollToRow(strategyRows.get(strategy));
  getElement("detail").replaceChildren();
  getElement("detail").scrollTop = 0;
  fillElement(getElement("detail"), {}, view ? view.createView() : strategy
    ? createDetail(strategy.name, COMPARISON_KEYS.includes(key) ? key : getSeverestKey(strategy), COMPARISON_KEYS)
    : [createSection("wide problem", `This run has no ${ROW_NOUN} named "${name}"`, "select one from the list")]);
}

function selectStrategy(name, key) {
  const hash = formatLink(`#${name}/${key}`);
  showSelectedStrategy(hash);
  history.pushState(null, "", hash);
}

function selectTab(name, key) {
  selectStrategy(name, key);
  getElement("detail").querySelector("[aria-pressed=true]").focus();
}

function handleRowClick(event) {
  if (event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return; // The browser opens the link elsewhere.
  // No hashchange event follows if location.hash is stale and equals the row's.
  showSelectedStrategy(event.currentTarget.hash);
  // On a narrow screen, the view is below the list.
  setTimeout(() => getElement("detail").scrollIntoView());
}

const listVisibleRows = () => [...getElement("rows").children].filter((row) => !row.hidden);

// Unlike scrollIntoView, it moves only the list, and never the page.
function scrollToRow(row) {
  const list = getElement("rows");
  const offset = row.offsetTop - list.scrollTop;
  if (!row.hidden && (offset < 0 || offset + row.offsetHeight > list.clientHeight)) list.scrollTop = row.offsetTop - list.clientHeight / 2;
}

// The list is one stop of the Tab key, and the arrow keys move within it.
function updateTabStop() {
  const rows = listVisibleRows();
  const stop = rows.find((row) => row.hasAttribute("aria-current")) ?? rows[0];
  for (const row of rows) row.tabIndex = row === stop ? 0 : -1;
}

function moveSelection(event) {
  const rows = listVisibleRows();
  const index = rows.indexOf(event.target);
  const row = rows[{ ArrowDown: index + 1, ArrowUp: index - 1, Home: 0, End: rows.length - 1 }[event.key]];
  if (!row) return;
  event.preventDefault();
  showSelectedStrategy(row.hash);
  row.focus();
  history.replaceState(null, "", row.hash);
}

// Text matches any part of a name. A glob must match all of it, as in --strategy.
function compileSearch(text) {
  const source = text.replace(/\[(!?)([^\]]+)\]|[^\w]/g, (token, negation, characters) => {
    if (characters) return `[${negation && "^"}${characters.replaceAll("\\", "\\\\")}]`;
    return { "*": ".*", "?": "." }[token] ?? `\\${token}`;
  }).replace(/(\.\*)+/g, ".*");
  try {
    return new RegExp(/[*?[]/.test(text) ? `^${source}$` : source, "i");
  } catch {
    return /(?!)/; // A range such as [z-a] matches nothing.
  }
}

function showRows() {
  const filterNames = listActiveFilters();
  const search = listState.search.trim();
  const pattern = compileSearch(search);
  const column = COLUMNS.find(getSortDirection);
  const entries = [...strategyRows].map(([strategy, row]) => {
    row.hidden = !pattern.test(strategy.name) || (filterNames.length > 0 && !filterNames.some((name) => FILTERS[name](strategy)));
    row.href = formatLink(`#${strategy.name}/${getSeverestKey(strategy)}`);
    return { row, rank: column?.getRank(strategy) };
  });
  if (column) entries.sort((first, second) => getSortDirection(column) * ((first.rank > second.rank) - (first.rank < second.rank)));
  // Replacing the rows would take the focus from a clicked one.
  if (entries.some(({ row }, index) => row !== getElement("rows").children[index])) getElement("rows").replaceChildren(...entries.map(({ row }) => row));
  COLUMNS.forEach((other, index) => { getElement("headings").children[index].dataset.direction = getSortDirection(other) ?? ""; });
  for (const button of getElement("filters").children) button.setAttribute("aria-pressed", filterNames.includes(button.value));
  const conditions = [search && `"${search}"`, filterNames.length > 0 && "the selected filters"].filter(Boolean);
  getElement("no-match").replaceChildren(entries.every(({ row }) => row.hidden) ? `No ${ROW_NOUN} matches ${conditions.join(" and ")}.` : "");
  updateTabStop();
}

function createFilter(name) {
  const count = countStrategies([name]);
  const onclick = () => {
    const names = listActiveFilters();
    changeListState({ filter: (names.includes(name) ? names.filter((other) => other !== name) : [...names, name]).join() });
  };
  const button = createHtml("button", { class: name, value: name, onclick },
    createHtml("b", {}, formatNumber(count)), createHtml("small", {}, FILTER_TITLES[name] ?? formatVerdict(name)));
  if (count === 0) button.classList.add("unused");
  return button;
}

// Links outside the list, such as those of RUN_VIEWS, must not reset it.
function addListStateToLink({ target }) {
  const link = target.closest('a[href^="#"]');
  if (link) link.href = formatLink(link.hash.split("?")[0]);
}

function openLink() {
  listState = parseListState(location.hash);
  getElement("search").value = listState.search;
  showRows();
  showSelectedStrategy(location.hash);
}

function formatHeadline() {
  const problems = [
    [countStrategies(REAL_VERDICTS), isServed ? "failed venue audit for" : "real divergence in"],
    [countStrategies(["check"]), "failed check in"],
    [countStrategies(["exceeded"]), "limit exceeded in"],
    [countStrategies(["incomplete"]), isServed ? "unfinished session for" : "no verdict for"],
  ].filter(([count]) => count > 0).map(([count, text]) => `${text} ${formatNumber(count)}`);
  const total = `${formatNumber(run.strategies.length)} ${run.strategies.length === 1 ? ROW_NOUN : ROW_NOUN_PLURAL}`;
  const firmProblem = run.portfolio?.limit_breaches.length > 0 ? "firm limit exceeded; " : "";
  return firmProblem + (problems.length > 0 ? `${problems.join(", ")} of ${total}` : `${isServed ? "venue audit of" : "no real divergence in"} ${total}`);
}

function listNotices() {
  const { stop_reason: stopReason, is_tape_complete: isTapeComplete, tape_end_time: tapeEndTime } = run.run;
  return [
    isServed && "Only the venue was checked: its reports must follow from the orders that it received. A client's code and market data are not recorded, so this is no parity verdict.",
    run.previous_error && `--previous was ignored, so nothing is marked as new or fixed: ${run.previous_error}.`,
    ...run.firm_notices,
    stopReason && `The run stopped early: ${stopReason}.`,
    isTapeComplete === false && `The tape ends${tapeEndTime == null ? "" : ` at ${formatTime(tapeEndTime)}`} without system event C, so it may be truncated.`,
    run.run.raised_timestamp_count > 0 && `Timestamps that went back on the tape, and were raised to the highest before them: ${formatNumber(run.run.raised_timestamp_count)}.`,
  ];
}

function createRunDescription() {
  const { tape, tape_hash: tapeHash, clock, build, start_time: startTime } = run.run;
  const failures = run.run.node_failures.map((failure) => `${failure.text} at ${formatTime(failure.timestamp, 0)}`);
  const details = [
    ["Node failures", failures],
    ["Tape hash", tapeHash ? [tapeHash] : []],
    ["Strategy builds", run.builds],
    ["Written to", [run.directory]],
    ["Only in the previous run", run.previous?.absent_strategies ?? []],
    ...Object.entries(run.counters).map(([name, value]) => [name, [formatNumber(value)]]),
  ].filter(([, lines]) => lines.length > 0);
  return [
    createHtml("summary", {}, "Run details: ", createHtml("b", {}, tape),
      startTime && ` · started ${startTime.replace("T", " ").replace("Z", " UTC")}`,
      ` · seed ${run.seed} · ${clock === "wall" ? "wall clock" : "virtual time"}`,
      ` · node failures: ${failures.length > MAX_LISTED_FAILURE_COUNT ? failures.length : failures.join(", ") || "none"}`,
      ` · lomond build ${build}`,
      run.previous && ` · previous run: ${run.previous.directory} (${run.previous.result})`,
      run.previous?.absent_strategies.length > 0 && ` · only in that run: ${run.previous.absent_strategies.length}`),
    createHtml("div", { tabindex: 0 }, createTable(null, details.map(([name, lines]) => createRow([name, lines.map((line) => createHtml("div", {}, line))])))),
  ];
}

function showHeader() {
  const result = capitalizeWord(run.result);
  document.title = `${result}: ${run.run.tape}`;
  getElement("headline").replaceChildren(createHtml("span", { class: `result ${run.result}` }, result), `: ${formatHeadline()}`);
  fillElement(getElement("notices"), {}, listNotices().map((text) => text && createHtml("p", {}, text)));
  fillElement(getElement("run-description"), {}, createRunDescription());
}

showHeader();
getElement("filters").append(...Object.keys(FILTERS).map(createFilter));
getElement("views").append(...[...RUN_VIEWS].map(([key, { title }]) => createHtml("a", { href: `#/${key}`, onclick: handleRowClick }, title)));
getElement("headings").append(...COLUMNS.map(createHeading));
document.body.classList.toggle("served", isServed);
document.body.classList.toggle("long-names", run.strategies.some((strategy) => strategy.name.length > MAX_INLINE_NAME_LENGTH));
fillElement(getElement("search"), { placeholder: `Search ${ROW_NOUN_PLURAL} by text or glob`, "aria-label": `Search ${ROW_NOUN_PLURAL}` }, []);
getElement("rows").onkeydown = moveSelection;
getElement("search").oninput = ({ target }) => changeListState({ search: target.value });
window.onclick = addListStateToLink;
window.onhashchange = openLink;
openLink();
