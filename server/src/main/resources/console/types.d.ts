// The parts of the HTTP API's JSON that the console reads. See docs/http.md.
export type State = "stable" | "tentative" | "correcting" | "stalled" | "dropped" | "ended";
export type Missing = {
  table?: string;
  region?: string;
  sites?: string[];
  fragment?: string;
  since: string | null;
  cause: string;
};
export type Progress = {
  state: State;
  ended: boolean;
  stable_frontier: string | null;
  live_frontier: string | null;
  correction?: { progress: number; remaining_seconds?: number };
};
export type Fragment = Progress & {
  stage: number;
  partition: number;
  node: string;
  cost: { input_row_count: number; compute_nanos: number; latency_nanos: number | null };
  state_bytes: number;
  state_file_bytes: number;
  error_count: number;
  failure?: string;
};
export type Blocker = { cause: string; detail: string; missing: Missing[] };
export type Query = Progress & {
  name: string;
  max_delay: string;
  dropped: boolean;
  record_reachable: boolean;
  plan_problem: string;
  missing: Missing[];
  blockers: Blocker[];
  scan_error_count: number;
  stages: { deadline_nanos: number; replicas_by_partition: string[][] }[];
  fragments: Fragment[];
  fallback_heads: { node: string; state: State; subscriber_count: number }[];
};
export type ClusterNode = {
  name: string;
  region: string;
  reachable: boolean;
  ready: boolean;
  disk_low: boolean;
  disk_problem: string;
  overloaded: boolean;
  heap_used_bytes: number;
};
export type Status = {
  catalog_available: boolean;
  nodes: ClusterNode[];
  links: { first_region: string; second_region: string; round_trip_nanos: number }[];
  streams: { region: string; state: string; live_frontier: string | null }[];
  queries: Query[];
};
export type Row = { time: string; values: Record<string, unknown> };
export type SpanEvent = {
  type: "stable" | "tentative" | "undo";
  from: string | null;
  to: string | null;
  rows?: Row[];
  versions?: { row_indexes: string[] }[];
};
export type QueryEvent =
  SpanEvent | { type: "status"; state: State } | { type: "error"; code: string; message: string; dropped?: boolean };
export type ResultRow = Row & { state: string; sortKey: string; versionLabel: string };
export type SqlResult = { message: string; columns: string[]; types?: string[]; rows: unknown[][] };
export type Page = { sections: Element[]; statusPath: string; showStatus: (status: Status) => void };
