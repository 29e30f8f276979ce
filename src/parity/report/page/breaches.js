// Failed checks, breached limits and warnings.

const CHECK_KEYS = ["check_position", "check_invariant"];
const ABSENT_BREACH_TITLES = {
  fixed: "No longer exceeded",
  not_triggered: "Did not recur",
  not_checked: "Not checked as in the previous run",
};

const NOT_TRIGGERED_NOTE = "That proves no repair. The mark fixed needs a changed strategy that passes on the tape and settings that failed.";

const getAmountFormat = (key) => (["max_pnl_difference", "max_peak_notional"].includes(key) ? formatMoney : formatNumber);
const formatLimitName = ({ key, symbol, name, path }) =>
  [key ?? "a limit", symbol && `of ${symbol}`, name && `"${name}"`, path && `in ${path}`].filter(Boolean).join(" ");

function formatBreachHeading({ key, path, symbol, name, limit, value, previous_value: previousValue }) {
  const format = getAmountFormat(key);
  const history = previousValue === undefined ? "" : `; ${format(previousValue)} in the previous run`;
  if (CHECK_KEYS.includes(key)) {
    return [`Check failed in ${path}: ${key} ${name === undefined ? `of ${symbol}` : `"${name}"`}`, `failed checks on this path: ${format(value)}${history}`];
  }
  return [`Limit ${key.startsWith("min_") ? "not reached" : "exceeded"}${key.endsWith("_difference") ? "" : ` in ${path}`}: ${formatLimitName({ key, symbol })}`,
    `${format(value)} against a limit of ${format(limit)}${history}`];
}

function createPositionFigures({ believed_position: believed, actual_position: actual }) {
  return believed !== undefined && createFigureList([["Believed position", formatNumber(believed)],
    ["Position from its fills", formatNumber(actual)], ["Believed − fills", formatSigned(believed - actual, formatNumber)]]);
}

function createBreach(summary, breach, { input, race, timelines, context_error: contextError, ...context }, isFirst) {
  const { path, first_event: event } = breach;
  const [title, note] = formatBreachHeading(breach);
  return createSection("wide problem breach", [createChangeTag(breach.change, true), title], note,
    createHtml("p", {}, breach.description),
    createPositionFigures(breach),
    input && createInputLine(input),
    event && createLaterDebugCommand(summary, path, event),
    race && [createHtml("p", { class: "race" }, createHtml("b", {}, "The race before it. "), race.description),
      race.event_index < event.event_index && createLaterDebugCommand(summary, path, race, "Debug race")],
    contextError && createHtml("p", {}, `Some context is missing: ${contextError}`),
    timelines && createHtml("details", isFirst && CHECK_KEYS.includes(breach.key) ? { open: "" } : {},
      createHtml("summary", {}, "Orders, events and book at that time"),
      createHtml("div", { class: "context" }, createTimelines(timelines, [path], "here"), createContext(context, ""))));
}

function createBreaches(summary, contexts) {
  const absentBreaches = [...summary.fixed_limit_breaches ?? [], ...summary.absent_limit_breaches ?? []];
  const sessionWarnings = run.run.session_warnings.filter(({ strategy }) => strategy === summary.name).map(({ text }) => text);
  return [
    summary.limit_breaches.map((breach, index) => createBreach(summary, breach, contexts[index], index === 0)),
    [...summary.warnings, ...sessionWarnings].map((text) => createSection("wide problem incomplete", "Warning", "by itself, it does not fail the run", createHtml("p", {}, text))),
    Object.entries(ABSENT_BREACH_TITLES).map(([change, title]) => {
      const names = absentBreaches.filter((breach) => breach.change === change).map(formatLimitName);
      return names.length > 0 && createSection("wide", [createChangeTag(change), title], names.join(", "),
        change === "not_triggered" && createHtml("p", {}, NOT_TRIGGERED_NOTE));
    }),
  ];
}
