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
  | "retirements"
  | "requeues"
  | "submitted"
  | "ended"
> & { lostMachines?: string[] };

export interface JobSpec {
  name?: string;
  queue?: string;
  command?: string[];
  priority?: number;
  slots?: number;
  use?: Record<string, number>;
  pool?: string;
}

export type Spread = Numbers<"p50" | "p90" | "p99" | "max">;

export type Counts = Numbers<
  | "total"
  | "queued"
  | "running"
  | "succeeded"
  | "failed"
  | "cancelled"
  | "held"
  | "flaky"
  | "skipped"
  | "waived"
>;

export interface Usage extends Numbers<"lastResultMs" | "finallyFailed" | "leftProcesses"> {
  runMs?: Spread;
  heldMs?: Spread;
  cpuMs?: Spread;
  peakMemoryMib?: Spread;
  finallyFailedExample?: string;
  leftProcessesExample?: string;
  slowest?: string;
  roughTimes?: boolean;
}

export interface Sweep extends Counts, Numbers<"submittedMs" | "cost"> {
  id: string;
  job?: JobSpec;
  submittedBy?: string;
  mayLackRuns?: boolean;
  skippedFailure?: boolean;
  cases?: CaseCounts;
  /** The page adds it to a sweep that has reruns: the counts by which the gate goes. */
  withReruns?: Counts;
  options?: Numbers<"deadlineMs">;
  forecast?: Numbers<"finishMs" | "earliestMs" | "latestMs" | "slotsShort" | "cost"> & {
    fleetGrowing?: boolean;
  };
  usage?: Usage;
  outlook?: Numbers<"lateMs" | "stragglers"> & {
    pace?: string;
    blockedBy?: string;
    worstStraggler?: string;
  };
  cancelReason?: string;
  notes?: string[];
  rerunOf?: string;
  reruns?: string[];
}

export interface Attempt
  extends Numbers<"epoch" | "startedMs" | "endedMs" | "exitCode" | "cpuMs" | "peakMemoryMib"> {
  leastRunMs?: Numeric;
  unlistedRunMs?: Numeric;
  worker?: string;
  outcome?: string;
  detail?: string;
}

export interface Job extends Numbers<"index" | "submittedMs"> {
  id: string;
  state: string;
  spec?: JobSpec;
  params?: Record<string, string>;
  attempts?: Attempt[];
  checkpoint?: Numbers<"sequence" | "size" | "savedMs">;
  result?: {
    data?: object;
    exitCode?: number;
    output?: string;
    skipped?: boolean;
    finallyFailed?: boolean;
    touched?: boolean;
    abort?: Job["waiver"];
    killedProcesses?: string[];
    files?: StoredFile[];
    fileCount?: number;
    ranOn?: string;
    log?: { name: string; bytes: Numeric; sha256: string };
    lacksFiles?: boolean;
    report?: CaseReport;
  };
  leftAtCancel?: Job["result"];
  live?: Numbers<"cpuSeconds" | "memoryBytes" | "silentSeconds">;
  waiver?: { by?: string; reason?: string; atMs?: Numeric };
  submittedBy?: string;
  held?: boolean;
  cancelReason?: string;
  flaky?: boolean;
}

export type CaseCounts = Numbers<"total" | "passed" | "failed" | "skipped">;

export interface Case {
  name: string;
  state: string;
  message?: string;
  detail?: string;
  runMs?: number;
  flaky?: boolean;
}

export interface CaseReport {
  counts?: CaseCounts;
  cases?: Case[];
  list?: object;
  problem?: string;
}

export type ChangeList = "newFailures" | "fixed" | "stillFailing" | "flaky" | "missing" | "added";

export interface Change {
  params?: Record<string, string>;
  name?: string;
  old: string;
  new: string;
  job: string;
  message?: string;
}

export interface Comparison extends Partial<Record<ChangeList, Change[]>> {
  passed?: boolean;
  counts?: Numbers<ChangeList | "unchanged" | "waived">;
  nextPageToken?: string;
}

export interface FailureGroup extends Numbers<"count" | "exitCode" | "waived"> {
  caseName?: string;
  caseNames?: string[];
  moreCaseNames?: boolean;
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

export interface Queues {
  queues?: Queue[];
  nextPageToken?: string;
  total?: number;
}

export interface Pool extends Numbers<"size" | "running" | "waiting"> {
  name: string;
}

export type FleetCounts = Numbers<
  "machines" | "idleMachines" | "slots" | "busySlots" | "quarantined" | "draining"
> & { resources?: Record<string, Numeric>; busyResources?: Record<string, Numeric> };

export interface Fleet {
  total?: FleetCounts;
  byLabel?: Record<string, FleetCounts>;
  byVersion?: Record<string, number>;
  braked?: boolean;
  machines?: { hello?: { worker?: string }; status?: { quarantine?: string } }[];
  slowMachines?: string[];
}

export interface Straggler extends Numbers<"runningSeconds" | "expectedSeconds"> {
  id: string;
  machine?: string;
}

export interface Server extends Numbers<"replicas" | "leaders" | "workers" | "freeDiskBytes"> {
  name: string;
  url?: string;
  version?: string;
  zone?: string;
  state?: string;
}

export interface Cluster extends Numbers<"nowMs"> {
  servers?: Server[];
  partitions?: { catchingUp?: string[] }[];
  problems?: string[];
  caller?: Token;
}

export interface Token {
  name?: string;
  role?: string;
  queuePrefix?: string;
  ownOnly?: boolean;
  may?: string[];
  grants?: (Token & { anyJob?: boolean })[];
}

/** Where some jobs are, and who submitted them. A whole queue has no submitter. */
export interface Origin {
  queue?: string | undefined;
  submitter?: string | undefined;
}

export interface Selector {
  id?: string;
  queue?: string;
  indexes?: string;
  where?: Record<string, string>;
  whereNot?: { key: string; value: string }[];
  withReruns?: boolean;
}

/** What an action would do now. */
export interface Preview extends Numbers<"jobs" | "otherRuns"> {
  preview: string;
  otherRunIds?: string[];
}

export interface Reach {
  jobs: number;
  /** What the question names, if that is a queue and not just its present jobs. */
  subject?: string;
  effect: (Node | string)[];
  request: { verb?: string; selector: Selector; preview?: string };
}

export interface Action {
  name: string;
  /** What it takes of a page's jobs, if it applies to them. */
  select: (selector: Selector) => Selector | undefined;
  look: (selector: Selector, queue: string) => Promise<Reach>;
  needsReason?: boolean;
  /** The right that it takes, if any. */
  right?: string;
  /** A flag of its request that the viewer may set. */
  option?: { field: string; label: string };
  /** Takes the number of jobs that was shown too, and says what was done. */
  send: (request: Reach["request"], shown: number) => Promise<(Node | string)[]>;
}

/** After costly work it gives the number of periods to wait. */
// biome-ignore lint/suspicious/noConfusingVoidType: most updates give nothing
export type Update = () => Promise<number | void>;

/** A page's elements, and the tasks that keep them current, each with its period. */
export interface Page {
  elements: HTMLElement[];
  updates: [everyMs: number, update: Update][];
  onCluster?: (cluster: Cluster) => void;
}

export interface StoredFile {
  path: string;
  bytes: Numeric;
  sha256: string;
  object: string;
  offset?: Numeric;
}

export interface Team {
  name: string;
  queuePrefix: string;
  weight: number;
  maxSlots?: number;
  queued?: Numeric;
  runningSlots?: Numeric;
}

export interface UsageRow {
  name?: string;
  isTeam?: boolean;
  slotSeconds?: number;
  lostSlotSeconds?: number;
  cost?: number;
  jobs?: Numeric;
}

export interface UsageReply {
  rows?: UsageRow[];
  idleCost?: number;
  fromMs?: Numeric;
}
