// The parts of the JSON API that the dashboard reads. A zero may be absent, and a 64-bit number is
// a string.

export type Numeric = number | string | undefined;
export type Numbers<Field extends string> = { [field in Field]?: Numeric };

export type Sample = Numbers<
  | "atMs"
  | "machines"
  | "slots"
  | "busySlots"
  | "wantedSlots"
  | "machineHours"
  | "queued"
  | "running"
  | "joins"
  | "losses"
  | "requeues"
  | "submitted"
  | "ended"
>;

export interface JobSpec {
  name?: string;
  queue?: string;
  command?: string[];
  priority?: number;
  slots?: number;
}

export type Spread = Numbers<"p50" | "p90" | "p99" | "max">;

export interface Sweep
  extends Numbers<
    | "total"
    | "queued"
    | "running"
    | "succeeded"
    | "failed"
    | "cancelled"
    | "held"
    | "flaky"
    | "submittedMs"
  > {
  id: string;
  job?: JobSpec;
  submittedBy?: string;
  options?: Numbers<"deadlineMs">;
  forecast?: Numbers<"finishMs" | "earliestMs" | "latestMs" | "slotsShort"> & { onTrack?: boolean };
  usage?: { runMs?: Spread; cpuMs?: Spread; peakMemoryMib?: Spread };
  notes?: string[];
  rerunOf?: string;
  reruns?: string[];
}

export interface Attempt
  extends Numbers<"epoch" | "startedMs" | "endedMs" | "exitCode" | "cpuMs" | "peakMemoryMib"> {
  worker?: string;
  outcome?: string;
  detail?: string;
}

export interface Job {
  id: string;
  state: string;
  spec?: JobSpec;
  params?: Record<string, string>;
  attempts?: Attempt[];
  checkpoint?: Numbers<"sequence" | "size" | "savedMs">;
  result?: { data?: object };
  cancelReason?: string;
  flaky?: boolean;
}

export interface FailureGroup extends Numbers<"count" | "exitCode"> {
  example: string;
  outcome?: string;
  message?: string;
  standouts?: { key: string; value?: string; count?: number }[];
}

export interface Queue
  extends Numbers<"weight" | "maxRunning" | "queued" | "running" | "runningSlots"> {
  name: string;
  held?: boolean;
}

export type FleetCounts = Numbers<
  "machines" | "idleMachines" | "slots" | "busySlots" | "quarantined" | "draining"
>;

export interface Fleet {
  total?: FleetCounts;
  byLabel?: Record<string, FleetCounts>;
  braked?: boolean;
  machines?: { hello?: { worker?: string }; status?: { quarantine?: string } }[];
}

export interface Server extends Numbers<"replicas" | "leaders" | "workers" | "freeDiskBytes"> {
  name: string;
  zone?: string;
  state?: string;
}

export interface Cluster {
  servers?: Server[];
  partitions?: { catchingUp?: string[] }[];
  problems?: string[];
}

/** A page's elements, and the tasks that keep them current, each with its period. */
export interface Page {
  elements: HTMLElement[];
  updates: [everyMs: number, update: () => Promise<void>][];
}
