// The header, the list of strategies, and links of the form #NAME/COMPARISON.

const COMPARISON_KEYS = Object.keys(run.strategies[0]).filter((key) => key.includes("_vs_"));
const MAX_LISTED_NAME_COUNT = 4;
const [ROW_NOUN, ROW_NOUN_PLURAL] = isServed ? ["client", "clients"] : ["strategy", "strategies"];

const capitalizeWord = (word) => word[0].toUpperCase() + word.slice(1);

const getSeverestVerdict = (strategy) =>
  VERDICTS.find((verdict) => COMPARISON_KEYS.some((key) => strategy[key] === verdict));
const getSeverestKey = (strategy) => COMPARISON_KEYS.find((key) => strategy[key] === getSeverestVerdict(strategy));

const FILTERS = {
  ...(run.previous && { new: (strategy) => strategy.change === "new", fixed: (strategy) => strategy.change === "fixed" }),
  exceeded: (strategy) => strategy.is_limit_exceeded,
  ...Object.fromEntries(VERDICTS.map((verdict) => [verdict, (strategy) => getSeverestVerdict(strategy) === verdict])),
};
const countStrategies = (names) => run.strategies.filter((strategy) => names.some((name) => FILTERS[name](strategy))).length;

const createNumberColumn = (key, title, format) =>
  ({ key, title, createCell: (strategy) => createHtml("span", { class: "number" }, format(strategy[key])), getRank: (strategy) => -(strategy[key] ?? -Infinity) });

// The first click on a heading sorts by ascending rank.
const COLUMNS = [
  {
    key: "name",
    title: capitalizeWord(ROW_NOUN),
    createCell: (strategy) => createHtml("span", {}, strategy.change !== "unchanged" && createChangeTag(strategy.change),
      strategy.is_limit_exceeded && createHtml("span", { class: "tag exceeded" }, "limit"), strategy.name),
    getRank: (strategy) => strategy.name.toLowerCase().replace(/\d+/g, (digits) => digits.padStart(20, "0")),
  },
  ...COMPARISON_KEYS.map((key) =>
    ({ key, title: key.replaceAll("_", " "), createCell: (strategy) => createBadge(strategy[key]), getRank: (strategy) => VERDICTS.indexOf(strategy[key]) })),
  createNumberColumn("peak_position", "Peak position", formatNumber),
  createNumberColumn("peak_open_orders", "Peak orders", formatNumber),
  ...(COMPARISON_KEYS.includes("sim_vs_live") ? [
    createNumberColumn("peak_position_difference", "Peak Δ position", formatNumber),
    createNumberColumn("pnl_difference", "Δ P&L", (value) => formatSigned(value, formatMoney)),
  ] : []),
];

const strategyRows = new Map(run.strategies.map((strategy) => [strategy,
  createHtml("a", { class: "row", href: `#${strategy.name}/${getSeverestKey(strategy)}`, title: strategy.name },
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

function showSelectedStrategy() {
  const [name, key] = location.hash.slice(1).split("/");
  const strategy = name ? run.strategies.find((strategy) => strategy.name === name) : run.strategies[0];
  document.querySelector("[aria-current]")?.removeAttribute("aria-current");
  strategyRows.get(strategy)?.setAttribute("aria-current", "true");
  getElement("detail").replaceChildren();
  getElement("detail").scrollTop = 0;
  fillElement(getElement("detail"), {}, strategy
    ? createDetail(strategy.name, COMPARISON_KEYS.includes(key) ? key : getSeverestKey(strategy), COMPARISON_KEYS)
    : [createSection("wide problem", `This run has no ${ROW_NOUN} named "${name}"`, "select one from the list")]);
}

function selectStrategy(name, key) {
  history.pushState(null, "", `#${name}/${key}`);
  showSelectedStrategy();
}

function applyFilters() {
  const names = [...document.querySelectorAll("#filters [aria-pressed=true]")].map((button) => button.value);
  const query = getElement("search").value.trim().toLowerCase();
  for (const [strategy, row] of strategyRows) {
    const isSelected = names.length === 0 || names.some((name) => FILTERS[name](strategy));
    row.hidden = !isSelected || !strategy.name.toLowerCase().includes(query);
  }
}

function createFilter(name) {
  const count = countStrategies([name]);
  const button = createHtml("button", { class: name, value: name, "aria-pressed": false },
    createHtml("b", {}, formatNumber(count)), createHtml("small", {}, name === "exceeded" ? "over a limit" : name));
  button.disabled = count === 0;
  button.onclick = () => {
    button.setAttribute("aria-pressed", button.getAttribute("aria-pressed") !== "true");
    applyFilters();
  };
  return button;
}

function formatHeadline() {
  const problems = [
    [countStrategies(REAL_VERDICTS), "real divergence in"],
    [countStrategies(["exceeded"]), "limit exceeded in"],
    [countStrategies(["incomplete"]), isServed ? "unfinished session for" : "no verdict for"],
  ].filter(([count]) => count > 0).map(([count, text]) => `${text} ${formatNumber(count)}`);
  const total = `${formatNumber(run.strategies.length)} ${run.strategies.length === 1 ? ROW_NOUN : ROW_NOUN_PLURAL}`;
  return problems.length > 0 ? `${problems.join(", ")} of ${total}` : `no real divergence in ${total}`;
}

// The tooltip has the whole list.
function createNameList(label, names) {
  const remainder = names.length > MAX_LISTED_NAME_COUNT ? ` and ${names.length - MAX_LISTED_NAME_COUNT} more` : "";
  return createHtml("span", { title: names.join("\n") }, ` · ${label}: ${names.slice(0, MAX_LISTED_NAME_COUNT).join(", ") || "none"}${remainder}`);
}

function showHeader() {
  const { tape, tape_hash: tapeHash, clock, build, start_time: startTime, node_failures: failures } = run.run;
  const result = capitalizeWord(run.result);
  document.title = `${result}: ${tape}`;
  getElement("headline").replaceChildren(createHtml("span", { class: `result ${run.result}` }, result), `: ${formatHeadline()}`);
  fillElement(getElement("run-description"), {}, [
    createHtml("b", { title: tapeHash ? `hash ${tapeHash}` : "" }, tape),
    startTime && ` · started ${startTime.replace("T", " ").replace("Z", " UTC")}`,
    ` · seed ${run.seed} · ${clock === "wall" ? "wall clock" : "virtual time"}`,
    createNameList("node failures", failures.map((failure) => `${failure.text} at ${formatTime(failure.timestamp, 0)}`)),
    ` · lomond build ${build}`,
    run.builds.length > 0 && createNameList("strategy builds", run.builds),
    run.previous && ` · previous run: ${run.previous.directory} (${run.previous.result})`,
    run.previous?.absent_strategies.length > 0 && createNameList("only in that run", run.previous.absent_strategies),
  ]);
}

showHeader();
getElement("filters").append(...Object.keys(FILTERS).map(createFilter));
getElement("headings").append(...COLUMNS.map(createHeading));
getElement("rows").append(...strategyRows.values());
document.body.classList.toggle("served", isServed);
fillElement(getElement("search"), { placeholder: `Search ${ROW_NOUN_PLURAL}`, "aria-label": `Search ${ROW_NOUN_PLURAL}` }, []);
getElement("counters").append(
  createTable(null, Object.entries(run.counters).map(([name, value]) => createRow([name, formatNumber(value)]))));
getElement("search").oninput = applyFilters;
window.onhashchange = showSelectedStrategy;
showSelectedStrategy();
