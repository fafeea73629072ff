//! Built by `scripts/fuzz`, this is the fuzzer of the target that `FUZZ_TARGET` names. In any other
//! build, it writes the seed corpora to the directory in its argument.

#![cfg_attr(fuzzing, no_main)]

#[cfg(fuzzing)]
mod fuzzer {
    use std::alloc::System;
    use std::sync::LazyLock;

    use rivenhall_fuzz::{TARGETS, Target};

    /// What one input may allocate. libFuzzer's own limit works only with a sanitizer.
    const MAX_ALLOCATED_BYTES: usize = 16 << 20;

    #[global_allocator]
    static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, usize::MAX);

    static TARGET: LazyLock<&Target> = LazyLock::new(|| {
        let name = std::env::var("FUZZ_TARGET").unwrap_or_default();
        TARGETS.iter().find(|target| target.name == name).expect("FUZZ_TARGET names no target")
    });

    // Listing the seeds records the sample that the target needs.
    libfuzzer_sys::fuzz_target!(init: (TARGET.list_seeds)(), |input: &[u8]| {
        ALLOCATOR.set_limit(ALLOCATOR.allocated() + MAX_ALLOCATED_BYTES).unwrap();
        (TARGET.run_input)(input);
    });
}

#[cfg(not(fuzzing))]
fn main() -> Result<(), Box<dyn std::error::Error>> {
    let output_directory =
        std::env::args_os().nth(1).ok_or("usage: rivenhall-fuzz OUTPUT_DIRECTORY")?;
    for target in rivenhall_fuzz::TARGETS {
        let directory = std::path::Path::new(&output_directory).join(target.name);
        std::fs::create_dir_all(&directory)?;
        for (index, seed) in (target.list_seeds)().iter().enumerate() {
            std::fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
