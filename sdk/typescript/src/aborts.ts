const listening = new WeakMap<AbortSignal, Set<() => void>>();

function runSteps(this: AbortSignal): void {
  for (const step of listening.get(this)!) step();
}

/**
 * Runs `step` when the signal fires, unless the function returned has been called. All steps share one listener, since
 * Node.js takes more than ten on a signal for a leak.
 */
export function onAbort(signal: AbortSignal, step: () => void): () => void {
  const steps = listening.get(signal) ?? new Set();
  listening.set(signal, steps.add(step));
  if (steps.size === 1) signal.addEventListener("abort", runSteps);
  return () => {
    if (steps.delete(step) && steps.size === 0) signal.removeEventListener("abort", runSteps);
  };
}
