//! A process's peak is the same however many cores it has run on. This needs a process of its own, and so is one test.

use hashferry::{Buffer, Result, World, local};
use rustix::param::page_size;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The kernel hears of a core's pages once they come to twice the number of cores, or 32.
const LEAST_BATCH_PAGES: usize = 32;

fn run_on(core: usize) {
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(None, &only).unwrap();
}

fn touched(world: &World, pages: usize) -> Result<Buffer<u8>> {
    let mut buffer = Buffer::new(world.budget());
    buffer.resize(pages * page_size(), 1).map(|()| buffer)
}

fn status_bytes(name: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.split_once(name).unwrap().1.split_whitespace().next().unwrap();
    kib.parse::<u64>().unwrap() << 10
}

#[test]
fn the_peak_has_no_pages_that_other_cores_freed_but_has_those_that_were_never_reserved() {
    let allowed = sched_getaffinity(None).unwrap();
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
    let outcome = local::run(1, |world| {
        for &core in &cores[1..] {
            // Freeing many pages at once settles a core's count, and a few more then go unreported.
            run_on(cores[0]);
            let [many, few] = [touched(world, 1024)?, touched(world, LEAST_BATCH_PAGES - 1)?];
            run_on(core);
            drop((many, few));
        }
        run_on(cores[0]);
        let mut most_bytes = 0;
        // Each size leaves the last core another share of a batch to report.
        for pages in (4096..4096 + 4 * LEAST_BATCH_PAGES).step_by(8) {
            let _held = touched(world, pages)?;
            most_bytes = status_bytes("VmRSS:");
        }
        let peak_bytes = world.stats()?.exact_peak_rss_bytes;
        assert!(peak_bytes.abs_diff(most_bytes) <= 64 << 10, "{peak_bytes} for {most_bytes}");
        let high_water_bytes = status_bytes("VmHWM:");
        assert!(world.stats()?.peak_rss_bytes >= high_water_bytes);

        // The solver's own memory counts, whether or not the library frees something while it is held.
        for (mebibytes, frees) in [(64, false), (128, true)] {
            let own = std::hint::black_box(vec![1u8; mebibytes << 20]);
            frees.then(|| touched(world, 1)).transpose()?;
            drop(own);
            assert!(world.stats()?.exact_peak_rss_bytes > (mebibytes as u64 - 16) << 20);
        }
        Ok(())
    });
    outcome.unwrap();
}
