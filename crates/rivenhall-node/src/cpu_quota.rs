//! The number of cores for which a process starts threads.

/// The cores that the process may run on, or its CPU quota rounded up: one thread could not use a
/// quota of 1.9 cores, and two would exhaust one of 0.5 early in each period and then both wait.
pub fn count_usable_cores() -> usize {
    // The standard library rounds down, but unlike `num_cpus` also finds the quota of a parent group.
    let whole_count = std::thread::available_parallelism().map_or(1, usize::from);
    num_cpus::get().min(whole_count + 1)
}
