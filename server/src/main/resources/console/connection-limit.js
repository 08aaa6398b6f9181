// A browser opens six connections to one host, so the tabs of a node take turns at two subscriptions, each with its history.

const STREAM_COUNT = 2;
const TURN_MILLIS = 2000;

/**
 * Runs `task` once a stream is free. Its signal is aborted when it has had its turn and another tab waits.
 * @param {AbortSignal} signal
 * @param {(signal: AbortSignal) => Promise<void>} task
 */
export async function runWithStreamLock(signal, task) {
  // Only a secure context has locks.
  if (!isSecureContext) {
    return task(signal);
  }
  const name = `events-${Math.floor(Math.random() * STREAM_COUNT)}`;
  await navigator.locks.request(name, { signal }, async () => {
    const turn = new AbortController();
    const timer = setInterval(async () => {
      if ((await navigator.locks.query()).pending?.some((request) => request.name === name)) {
        turn.abort();
      }
    }, TURN_MILLIS);
    try {
      await task(AbortSignal.any([signal, turn.signal]));
    } catch (error) {
      if (!turn.signal.aborted) {
        throw error;
      }
    } finally {
      clearInterval(timer);
    }
  });
}
