//! What a process costs the machine, as Linux reports it.

use std::fs;
use std::ops::AddAssign;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_s: f64,
    pub peak_rss_mb: f64,
    pub disk_written_mb: f64,
}

/// The nodes' or the sites' processes, and their disks.
pub struct Holders {
    pub processes: Vec<u32>,
    pub disks: Vec<PathBuf>,
}

impl Usage {
    pub fn of(process: u32) -> Self {
        let read = |file| fs::read_to_string(format!("/proc/{process}/{file}")).unwrap_or_default();
        Self {
            cpu_s: cpu_s(&read("stat")),
            peak_rss_mb: figure(&read("status"), "VmHWM:") * 1024.0 / 1e6,
            disk_written_mb: figure(&read("io"), "write_bytes:") / 1e6,
        }
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.cpu_s += other.cpu_s;
        self.peak_rss_mb = self.peak_rss_mb.max(other.peak_rss_mb);
        self.disk_written_mb += other.disk_written_mb;
    }
}

pub fn rss_mb(process: u32) -> f64 {
    let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    figure(&status, "VmRSS:") * 1024.0 / 1e6
}

fn cpu_s(stat: &str) -> f64 {
    // User and system time are fields 14 and 15. The name, field 2, may hold spaces.
    let after_name = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let ticks: f64 = after_name.skip(11).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
    ticks / rustix::param::clock_ticks_per_second() as f64
}

fn figure(text: &str, key: &str) -> f64 {
    let rest = text.lines().find_map(|line| line.strip_prefix(key));
    rest.and_then(|rest| rest.split_whitespace().next()?.parse().ok()).unwrap_or(0.0)
}
