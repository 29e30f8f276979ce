// The header, the list of strategies, and links of the form #NAME/COMPARISON.

const COMPARISON_KEYS = Object.keys(run.strategies[0]).filter((key) => key.includes("_vs_"));
const MAX_LISTED_FAILURE_COUNT = 2;
const [ROW_NOUN, ROW_NOUN_PLURAL] = isServed ? ["client", "clients"] : ["strategy", "strategies"];

// Views of the whole run, with links of the form #/KEY. The page has one if it has the data element KEY.
const RUN_VIEWS = new Map([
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
  createHtml("a", { class: "row", href: `#${strategy.name}/${getSeverestKey(strategy)}`, title: strategy.name, onclick: handleRowClick },
    COLUMNS.map((column) => column.createCell(strategy)))]));

// A second click reverses the order, and a third restores the order of importance.
function createHeading(column) {
  const heading = createHtml("button", { value: column.key }, column.title);
  heading.onclick = () => {
    const direction = { 1: -1, "-1": 0 }[heading.dataset.direction] ?? 1;
    for (const other of getElement("headings").children) delete other.dataset.direction;
    if (direction !== 0) heading.dataset.direction = direction;
    const entries = [...strategyRows].map(([strategy, row]) => ({ row, rank: column.getRank(strategy) }));
    entries.sort((first, second) => direction * ((first.rank > second.rank) - (first.rank < second.rank)));
    getElement("rows").replaceChildren(...entries.map(({ row }) => row));
  };
  return heading;
}

// Browsers ignore history changes above a rate that a held arrow key reaches, so `hash` can differ from location.hash.
function showSelectedStrategy(hash) {
  const [name, key] = hash.slice(1).split("/");
  const view = !name && RUN_VIEWS.get(key);
  const strategy = name || view ? run.strategies.find((strategy) => strategy.name === name) : run.strategies[0];
  document.querySelector("[aria-current]")?.removeAttribute("aria-current");
  strategyRows.get(strategy)?.setAttribute("aria-current", "true");
  updateTabStop();
  getElement("detail").replaceChildren();
  getElement("detail").scrollTop = 0;
  fillElement(getElement("detail"), {}, view ? view.createView() : strategy
    ? createDetail(strategy.name, COMPARISON_KEYS.includes(key) ? key : getSeverestKey(strategy), COMPARISON_KEYS)
    : [createSection("wide problem", `This run has no ${ROW_NOUN} named "${name}"`, "select one from the list")]);
}

function selectStrategy(name, key) {
  const hash = `#${name}/${key}`;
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

function applyFilters() {
  const names = [...document.querySelectorAll("#filters [aria-pressed=true]")].map((button) => button.value);
  const query = getElement("search").value.trim().toLowerCase();
  for (const [strategy, row] of strategyRows) {
    const isSelected = names.length === 0 || names.some((name) => FILTERS[name](strategy));
    row.hidden = !isSelected || !strategy.name.toLowerCase().includes(query);
  }
  updateTabStop();
}

function createFilter(name) {
  const count = countStrategies([name]);
  const button = createHtml("button", { class: name, value: name, "aria-pressed": false },
    createHtml("b", {}, formatNumber(count)), createHtml("small", {}, FILTER_TITLES[name] ?? formatVerdict(name)));
  button.hidden = count === 0;
  button.onclick = () => {
    button.setAttribute("aria-pressed", button.getAttribute("aria-pressed") !== "true");
    applyFilters();
  };
  return button;
}

function formatHeadline() {
  const problems = [
    [countStrategies(REAL_VERDICTS), isServed ? "failed venue audit for" : "real divergence in"],
    [countStrategies(["check"]), "failed check in"],
    [countStrategies(["exceeded"]), "limit exceeded in"],
    [countStrategies(["incomplete"]), isServed ? "unfinished session for" : "no verdict for"],
  ].filter(([count]) => count > 0).map(([count, text]) => `${text} ${formatNumber(count)}`);
  const total = `${formatNumber(run.strategies.length)} ${run.strategies.length === 1 ? ROW_NOUN : ROW_NOUN_PLURAL}`;
  return problems.length > 0 ? `${problems.join(", ")} of ${total}` : `${isServed ? "venue audit of" : "no real divergence in"} ${total}`;
}

function listNotices() {
  const { stop_reason: stopReason, is_tape_complete: isTapeComplete, tape_end_time: tapeEndTime } = run.run;
  return [
    isServed && "Only the venue was checked: its reports must follow from the orders that it received. A client's code and market data are not recorded, so this is no parity verdict.",
    run.previous_error && `--previous was ignored, so nothing is marked as new or fixed: ${run.previous_error}.`,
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
getElement("rows").append(...strategyRows.values());
document.body.classList.toggle("served", isServed);
fillElement(getElement("search"), { placeholder: `Search ${ROW_NOUN_PLURAL}`, "aria-label": `Search ${ROW_NOUN_PLURAL}` }, []);
getElement("rows").onkeydown = moveSelection;
getElement("search").oninput = applyFilters;
window.onhashchange = () => showSelectedStrategy(location.hash);
showSelectedStrategy(location.hash);
