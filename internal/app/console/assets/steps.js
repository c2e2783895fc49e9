// Finds the steps of a feeder's series that its meters cover only in part. Those would read as a fall in load.
//
// A step is {time, count, sum, mean}. The pace is how often the meters report, and is at least a bucket.

// A window's now is rounded up, so the present step may not have begun yet.
const NOW_SLACK_MS = 2000;
const ROUNDING = 1e-9;

// Meters take a pace to come in one by one, or to drop out, and that need not begin on a bucket's edge.
const rampOf = (bucket, pace) => pace + 2 * bucket;

// widened has room on each side, so that the ends of a window are not taken for the ends of the readings.
export function widened({ from, to }, bucket, pace) {
  const margin = rampOf(bucket, pace) + 2 * bucket;
  return { from: from - margin, to: to + margin };
}

// runsOf cuts the steps wherever no meter was reporting.
function runsOf(steps, pace) {
  const runs = [];
  steps.forEach((step, i) => (i > 0 && step.time - steps[i - 1].time <= 1.5 * pace ? runs.at(-1).push(step) : runs.push([step])));
  return runs;
}

// rampIn returns the first steps of a run, up to the one in which the last meter came in. It spares
// a step that all the meters cover, and one whose load is above that of the step after them, which is no false fall.
function rampIn(run, ramp) {
  const near = run.filter((step) => Math.abs(step.time - run[0].time) < ramp), counts = near.map((step) => step.count);
  const fullest = Math.max(...counts), last = counts.indexOf(fullest);
  const covered = (step) => step.sum / step.mean > fullest * (1 - ROUNDING);
  const peak = (step) => Math.abs(step.sum) > Math.abs(run[last + 1]?.sum) * (1 + ROUNDING) && run[last + 1].count === fullest && covered(run[last + 1]);
  return near.slice(0, last + 1).filter((step) => !covered(step) && !peak(step));
}

// judgeSteps returns the window's runs. Each step is marked finished or not, and drawn
// if it is finished or its run has nothing better. stopped says that no meter reports at the window's end.
export function judgeSteps(steps, { from, to, now, clock }, bucket, pace, stopped) {
  const ramp = rampOf(bucket, pace), endOf = (step) => clock.bucketEnd(step.time, bucket);
  return runsOf(steps, pace).map((run) => {
    // Meters that drop out of a run which reaches the present are news, and must show. Once all have, a warning says so.
    const ended = stopped || endOf(run.at(-1)) + NOW_SLACK_MS <= now;
    // The ramp has room for a last step in which holds only run out.
    const rampOut = run.at(-1).count > 0 ? ramp - bucket : ramp;
    const ends = new Set([...rampIn(run, ramp), ...(ended ? rampIn(run.toReversed(), rampOut) : [])]);
    const finished = (step) => !ends.has(step) && from <= step.time && endOf(step) <= Math.min(to, now);
    const inside = run.filter((step) => from < endOf(step) && step.time < to), anyFinished = inside.some(finished);
    return inside.map((step) => ({ ...step, finished: finished(step), drawn: finished(step) || !anyFinished }));
  }).filter((run) => run.length > 0);
}
