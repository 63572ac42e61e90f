// The parts of the API's responses that the dashboard reads.

export interface Host {
  id: string;
  state: string;
  is_draining: boolean;
  health: string;
  vm_count: number;
  generation: number;
  incarnation: number;
}
export interface Replica {
  id: number;
  error: string | null;
  status: {
    is_leader: boolean;
    is_ready: boolean;
    is_store_failing: boolean;
    term: number;
    applied_index: number;
  } | null;
}
export interface Overview {
  problems: { severity: "error" | "warning"; message: string }[];
  sessions: Record<string, number>;
  deleted_count: number;
  rollback_required_count: number;
  are_resumes_partial: boolean;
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
}
