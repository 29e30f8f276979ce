// The view of where the run's time went, with the figures of `lomond profile`.

const USAGE_KINDS = ["computing", "sending", "disk", "stolen", "waiting"];
const SESSION_PARTS = ["compute", "commit", "gateway", "feed", "fault"];

const formatSeconds = (seconds) => (seconds < 0 ? "–" : `${NUMBER_FORMAT.format(Math.round(seconds * 10) / 10)} s`);
const formatShare = (share) => `${(100 * share).toFixed(1)}%`;
const formatMicroseconds = (latency) => (latency ? formatDuration(latency * 1e3) : "–");
const formatHop = (hop) => [hop?.p50_us, hop?.p99_us, hop?.mean_us].map(formatMicroseconds);

// Stacked areas show what the cores did, and lines how far the run had come.
function drawProfileChart({ timeline, duration_seconds: duration, limit }) {
  const [width, height, left, right, top, bottom] = [680, 200, 40, 664, 18, 178];
  const x = createScale([0, duration], 0.1, left, right, 7);
  const y = createScale([0, 100], 100, bottom, top, 5);
  const drawUsage = (kind, kindIndex) => {
    const getHeight = ({ usage }, count) => y.toPixel(100 * USAGE_KINDS.slice(0, count).reduce((sum, name) => sum + usage[name], 0));
    const bars = timeline.map((sample, index) => {
      const start = x.toPixel(timeline[index - 1]?.seconds ?? 0);
      return `M${start} ${getHeight(sample, kindIndex)}V${getHeight(sample, kindIndex + 1)}H${x.toPixel(sample.seconds)}V${getHeight(sample, kindIndex)}Z`;
    });
    return createSvg("path", { class: `area ${kind}`, d: bars.join("") });
  };
  const drawProgress = (name) => createSvg("path", { class: `series ${name}`,
    d: `M${left} ${bottom}${timeline.map((sample) => `L${x.toPixel(sample.seconds)} ${y.toPixel(100 * sample[name])}`).join("")}` });
  return createSvg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img" },
    y.ticks.map((tick) => [drawGridLine(left, y.toPixel(tick), right, y.toPixel(tick)), drawLabel(left - 6, y.toPixel(tick) + 4, "end", `${tick}%`)]),
    x.ticks.map((tick) => drawLabel(x.toPixel(tick), height - 4, "middle", `${Number(tick.toPrecision(6))} s`)),
    USAGE_KINDS.slice(0, -1).map(drawUsage),
    ["median_progress", "slowest_progress"].map(drawProgress),
    limit.seconds > 0 && limit.seconds <= duration && drawSplit(x.toPixel(limit.seconds), bottom, "limit"));
}

function createProfileView() {
  const profile = readData("profile");
  const committer = profile.slowest_sessions.find((session) => session.commit_hops.length > 0);
  const createUsageRow = (name, usage, cells) => createRow([name, ...USAGE_KINDS.map((kind) => formatShare(usage[kind])), ...cells]);
  const createMachineRow = (machine, label) => createUsageRow(machine.name + label, machine.usage,
    [formatNumber(machine.commit_count ?? 0), formatMicroseconds(machine.quorum_us), formatMicroseconds(machine.flush_us)]);
  const machineHeadings = profile.machine_count > 1 ? ["Commits", "Mean quorum", "Mean flush"] : [];
  const listParts = (seconds) => SESSION_PARTS.map((part) => formatSeconds(seconds[part]));
  const legend = [...USAGE_KINDS.slice(0, -1).map((kind) => [kind, kind]), ["slowest_progress", "progress"], ["median_progress", "median host"]];
  return [
    createHtml("div", { class: "wide title" }, createHtml("h2", {}, "Where the time went")),
    createSection("wide profile", "Cores and progress", legend.map(([name, text]) => createHtml("span", { class: `key ${name}` }, text)),
      createFigureList([["Duration", formatSeconds(profile.duration_seconds)], ["Limit", formatSeconds(profile.limit.seconds)],
        ["Machines", formatNumber(profile.machine_count)]]),
      profile.limit.description && createHtml("p", {}, createHtml("small", {}, `The limit is ${profile.limit.description}.`)),
      profile.advice && createHtml("p", { class: "advice" }, profile.advice),
      drawProfileChart(profile)),
    createSection("wide", "Phases", "from the start of the command",
      createTable(["Phase", "Finished", "Half", "90%", "Last", "Last one"], profile.phases.map((phase) =>
        createRow([phase.name, `${phase.finished_count} of ${phase.count} ${phase.unit}`,
          ...[phase.p50_seconds, phase.p90_seconds, phase.last_seconds].map(formatSeconds), phase.last_name])))),
    createSection("wide", "Slowest sessions", "by their time without waits for the feed",
      createTable(["Session", "Machine", "Reason", "Commits", ...SESSION_PARTS], [
        profile.slowest_sessions.map((session) => createRow([createHtml("a", { href: `#${session.strategy}` }, `${session.path}/${session.strategy}`),
          session.machine, session.reason, formatNumber(session.commit_count), ...listParts(session.seconds)])),
        Object.entries(profile.session_seconds).map(([path, seconds]) => createRow([`all of ${path}`, "", "", "", ...listParts(seconds)]))])),
    committer && createSection("wide", "Commit hops", null,
      createTable(["Hop", "Count", "p50", "p99", "Mean", `${committer.path}/${committer.strategy} p50`, "p99", "Mean"], profile.commit_hops.map((hop) =>
        createRow([hop.name, formatNumber(hop.count), ...formatHop(hop), ...formatHop(committer.commit_hops.find(({ name }) => name === hop.name))])))),
    createSection("wide", "Machines", profile.machine_count > 1 && "all, the busiest, and those of the slowest session",
      createTable(["Machine", ...USAGE_KINDS, ...machineHeadings], [
        createUsageRow(`all, until ${formatSeconds(profile.usage_end_seconds)}`, profile.usage, machineHeadings.map(() => "")),
        profile.machine_count > 1 && [profile.busiest_machines.map((machine) => createMachineRow(machine, "")),
          (profile.critical_machines ?? []).map((machine, index) => createMachineRow(machine, index ? ", its peer" : ", slowest session"))]]),
      createHtml("p", {}, createHtml("small", {}, "CPU seconds: ",
        Object.entries({ ...profile.cpu_seconds, other: profile.other_cpu_seconds ?? 0 }).map(([name, seconds]) => `${name} ${seconds.toFixed(1)}`).join(", ")))),
  ];
}
