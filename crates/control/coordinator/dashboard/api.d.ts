// The parts of the API's responses that the dashboard reads.

export interface Host {
  id: string;
  state: string;
  is_draining: boolean;
  zone: string | null;
  health: string;
  faults: string[];
  vm_count: number;
  generation: number;
  incarnation: number;
}
export interface Replica {
  id: number;
  url: string;
  error: string | null;
  status: {
    is_leader: boolean;
    is_ready: boolean;
    is_store_failing: boolean;
    archive_lag_millis: number;
    term: number;
    applied_index: number;
  } | null;
}
export interface Problem {
  severity: "error" | "warning";
  message: string;
}
export interface Overview {
  problems: Problem[];
  sessions: Record<string, number>;
  deleted_count: number;
  rollback_required_count: number;
  are_resumes_partial: boolean;
  are_counts_unknown: boolean;
  hosts: Host[];
  replicas: Replica[];
  resumes: { count: number; p50_seconds: number; p99_seconds: number; max_seconds: number } | null;
}
export interface Upload {
  session: string;
  host: string;
  total_bytes: number;
  done_bytes: number;
  age_seconds: number;
}
export interface UploadList {
  uploads: Upload[];
  silent_hosts: string[];
  is_partial: boolean;
}
export interface HistoryEvent {
  time: string | null;
  cause: string;
  state: string;
  epoch: number;
  rollback_required: boolean;
  host: string | null;
  rejection: string | null;
  resume_millis: number | null;
  drain_wait_millis: number;
}
export interface SourceCounts {
  bytes: number;
  fault_count: number;
  fault_wait_micros: number;
}
export interface Activity {
  problems: Problem[];
  recent: { cache: SourceCounts; peer: SourceCounts; store: SourceCounts; migration_count: number };
  migrating_count: number;
  overdue_count: number;
  unsaved_age_seconds: number;
  unsaved_age_host: string | null;
  omitted_host_count: number;
}
export interface Tenant {
  name: string;
  usage: Record<string, number>;
  quotas: Record<string, number | null>;
}
export interface Cell {
  number: number | null;
  is_open: boolean;
  region: { members: { cluster: string; urls: string[] }[] };
}
