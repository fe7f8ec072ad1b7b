//! Wide and deep circuits on both sides of each size at which the engine changes its way.

use fastrand::Rng;
use hashferry::packed::ways::Taken;
use serde_json::{Value, json};

use super::wide_circuits::{GRID, Graph, Shape};
use super::*;

/// Has the drawn test take so many seeds from the first: `FIRST..END`.
const SEEDS: &str = "HASHFERRY_WIDE_SEEDS";

const DENSE: Shape = Shape { side: 3, rotations: 200, angles: 2, largest_angle: 1.2, terms: 50_000, ..GRID };

const SHAPES: [Shape; 16] = [
    Shape { parameters: 8192, points: 4, observed: 513, has_term_values: true, ..GRID },
    Shape { side: 16, rotations: 8800, parameters: 8193, processes: 2, ..GRID },
    Shape { graph: Graph::Shuffled, side: 17, rotations: 13_000, angles: 9000, points: 8, terms: 700, ..GRID },
    Shape { graph: Graph::Fermions, parameters: 8193, channels: 1, has_term_values: true, processes: 1, ..GRID },
    Shape { graph: Graph::Fermions, side: 23, angles: 2, parameters: 8193, is_kicked: true, ..GRID },
    Shape { graph: Graph::Shuffled, channels: 9, rate_parameters: 4, rotations: 2000, processes: 17, ..GRID },
    Shape { side: 33, channels: 1, rate_parameters: 5, ..GRID },
    Shape { side: 46, angles: 9000, ..GRID },
    Shape { side: 6, rotations: 400, angles: 1, largest_angle: 1.2, is_kicked: true, terms: 20_000, ..GRID },
    Shape { side: 8, rotations: 700, angles: 8, processes: 65, ..GRID },
    Shape { has_gradient: false, channels: 1, ..GRID },
    Shape { graph: Graph::Shuffled, side: 7, rows: Some(1), rotations: 500, terms: 1 << 14, processes: 1, ..DENSE },
    Shape { parameters: 8193, processes: 17, ..DENSE },
    Shape { angles: 9, has_term_values: true, channels: 1, points: 4, processes: 18, ..DENSE },
    Shape { graph: Graph::Shuffled, side: 20, rotations: 100, observed: 1000, terms: 60_000, processes: 1, ..GRID },
    Shape { processes: 66, ..DENSE },
];

fn parse(text: &Value) -> Job {
    Job::parse(text.to_string().as_bytes()).unwrap()
}

fn solve_and_note(job: &Job, processes: u32) -> (Answer, Taken) {
    let payload = crate::payload(job, Mode::default());
    let rank = |world: &mut World| Ok((answer(world)?, Taken::by_this_thread()));
    let mut all = local::run_with(processes, Options { payload: &payload, ..Options::default() }, rank).unwrap();
    let taken = all.iter().fold(Taken::default(), |taken, (_, own)| taken.and(*own));
    (all.swap_remove(0).0.expect("it is not only counted"), taken)
}

/// Its pairs, and all numbers of all points.
fn numbers(answer: &Answer) -> (u64, Vec<f64>) {
    match &answer.results {
        Results::Pauli { pairs, evaluations } => {
            let all = |one: &Expectation| [&[one.value][..], &one.gradient, &one.term_values].concat();
            (*pairs, evaluations.iter().flat_map(all).collect())
        }
        Results::Fresh { pairs, evaluations } => (*pairs, evaluations.iter().map(|one| one.value).collect()),
        _ => panic!("not a pauli answer"),
    }
}

fn check(shape: Shape, seed: u64) -> Taken {
    let (mut text, other_points) = shape.job(&mut Rng::with_seed(seed));
    for cut_off in (0..24).map(|step| 0.21 / 1.7f64.powi(step)) {
        text["min_coefficient"] = json!(cut_off);
        if solve_and_note(&parse(&text), 1).0.terms >= shape.terms + shape.observed as u64 {
            break;
        }
    }
    // Afresh, another point may need any number of terms.
    text["evaluate_at"] = if shape.has_gradient { other_points } else { json!([]) };
    if shape.has_gradient {
        // They bring the growth, and so small a probe takes no time.
        (text["errors"], text["error_terms"]) = (json!(true), json!(1));
        if shape.points == 1 {
            let further = text["parameters"].as_array().unwrap().iter().map(|own| 1.5 * own.as_f64().unwrap());
            text["evaluate_at"] = json!([Vec::from_iter(further)]);
        }
    }
    compare(&text, shape.processes, &format!("seed {seed}, {shape:?}"))
}

pub(super) fn compare(text: &Value, processes: u32, name: &str) -> Taken {
    let job = parse(text);
    let ((found, taken), right) = (solve_and_note(&job, processes), reference::solve(&job, u64::MAX).unwrap().answer);
    let ((pairs, numbers), (right_pairs, right_numbers)) = (numbers(&found), numbers(&right));
    let counts = [(found.terms, pairs, numbers.len()), (right.terms, right_pairs, right_numbers.len())];
    assert_eq!(counts[0], counts[1], "{name}");
    let near = numbers.iter().zip(&right_numbers).filter(|(found, right)| (*found - *right).abs() <= 1e-10).count();
    assert_eq!(near, numbers.len(), "numbers are wrong: {name}");
    if let (Job::Pauli(job), Results::Pauli { evaluations, .. }) = (&job, &found.results) {
        let growths = Vec::from_iter(evaluations.iter().map(|one| one.growth.unwrap()));
        assert_eq!(wrong_growths(job, processes, &growths), [0.0; 0], "{name}");
    }
    taken
}

/// One term meets thousands of pruned pairs of all sizes, which is too many to set aside. No lattice of a test's size has so many.
fn crowded_job(rng: &mut Rng) -> Value {
    let (mut gates, angles) = (Vec::new(), Vec::from_iter((0..3000).map(|_| 1e-3 * 1e-3f64.powf(rng.f64()))));
    for number in 0..angles.len() {
        let others = (0..12).filter(|bit| (number + 1) >> bit & 1 == 1).map(|bit| format!(" X{}", bit + 1));
        gates.push(json!({"pauli": format!("Y0{}", String::from_iter(others)), "parameter": number}));
        gates.push(json!({"pauli": "X0", "angle": 0.3}));
    }
    let further = Vec::from_iter(angles.iter().map(|angle| angle * (1.0 + 2.0 * rng.f64())));
    json!({
        "kind": "pauli",
        "qubits": 13,
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "gates": gates,
        "parameters": angles,
        "evaluate_at": [further],
        "min_coefficient": 3e-6,
        "slope_floor": 0,
        "error_terms": 1,
    })
}

/// The job's last gates before each stage, and the most that a rank's bar has risen.
fn stages_and_crowding(job: &PauliJob, processes: u32) -> (Vec<usize>, f64) {
    let payload = crate::payload(&Job::Pauli(job.clone()), Mode::default());
    let rank = |world: &mut World| {
        let mut propagator = Payload::open(world.payload().try_clone()?, PAYLOAD_HEADER_BYTES)?.propagator(world)?;
        propagator.evaluate(world, &job.parameters).map(|_| propagator.stages_and_crowding())
    };
    let all = local::run_with(processes, Options { payload: &payload, ..Options::default() }, rank).unwrap();
    // A circuit holds only the gates that can act.
    let (layout, mut later_gates) = (layout::Layout::new(job), Vec::new());
    let mut writer = layout.observable();
    for (number, gate) in layout.rotations() {
        writer.gate(&gate).unwrap();
        later_gates.resize(writer.gate_count(), job.gates.len() - 1 - number);
    }
    (all[0].0.iter().map(|&gate| later_gates[gate]).collect(), all.iter().map(|own| own.1).fold(1.0, f64::max))
}

/// Those that the reference's scalings do not give. In a crowded list the order of the plan decides which of the scalings between
/// the first bar and the last count, so any choice of those will do.
fn wrong_growths(job: &PauliJob, processes: u32, growths: &[f64]) -> Vec<f64> {
    let ((stage_starts, crowding), least) = (stages_and_crowding(job, processes), job.min_coefficient.unwrap().powi(2));
    let (losses, bar) = (reference::losses::of_scalings(job, &stage_starts), 9.0 * least);
    let is_wrong = |&(growth, at_point): &(&f64, &Vec<f64>)| {
        let both = || losses[0].iter().zip(at_point);
        let sure = both().filter(|&(&own, _)| own <= bar);
        let (baseline, loss) = sure.fold((0.0, 0.0), |sums, (own, loss)| (sums.0 + own, sums.1 + loss));
        let gap = growth.powi(2) * least.max(baseline) - least.max(loss);
        let unsure = both().filter(|&(&own, _)| bar < own && own <= bar * crowding);
        let (low, high) = unsure
            .map(|(own, loss)| growth.powi(2) * own - loss)
            .fold((gap, gap), |(low, high), more| (low + more.min(0.0), high + more.max(0.0)));
        // Losses may be differences of norms, which round by 1e-9 of them under the finest cut-offs.
        low.max(-high) > 1e-7 * least.max(loss)
    };
    growths.iter().zip(&losses).filter(is_wrong).map(|(growth, _)| *growth).collect()
}

#[test]
fn jobs_on_both_sides_of_every_size_match_the_reference() {
    let crowded = compare(&crowded_job(&mut Rng::with_seed(0)), 2, "the crowded job");
    let taken = SHAPES.into_iter().zip(1..).map(|(shape, seed)| check(shape, seed)).fold(crowded, Taken::and);
    let taken = taken.and(super::long_waits::check_past_a_band()).and(super::deep_and_narrow::check_with_growth());
    assert_eq!(taken.missing(), []);
}

#[test]
fn drawn_wide_circuits_match_the_reference() {
    let seeds = std::env::var(SEEDS).unwrap_or_else(|_| "0..3".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        check(Shape::draw(&mut Rng::with_seed(seed)), seed);
    }
}
