//! Dialogues with ranks in threads, which forget all that they hold at chosen orders.

use std::cell::Cell;
use std::sync::Mutex;
use std::sync::mpsc::channel;

use hashferry::local::{self, Options};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::{Value, json};

use super::servant::Servant;
use super::steps::Notes;
use super::*;
use crate::answer::Results;
use crate::job::{CLIFFORDS, PauliJob};
use crate::pauli::requests::Request;
use crate::{Job, Mode, PAYLOAD_HEADER_BYTES, reference};

const QUBITS: u32 = 6;

fn job(fields: &Value, gates: &[Value]) -> PauliJob {
    let mut text = json!({"kind": "pauli", "qubits": QUBITS, "gradient": false, "parameters": [0.7, 1.1], "gates": gates,
        "preparation": [{"gate": "h", "qubits": [1]}], "observable": [{"pauli": "Z2", "coefficient": 0.8}]});
    text.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    let Job::Pauli(job) = Job::parse(text.to_string().as_bytes()).unwrap() else { panic!("not a pauli job") };
    job
}

/// The replies, and the size of each request. The ranks start anew before each request whose number is a loss.
pub fn converse(job: &PauliJob, lines: &[Value], processes: u32, losses: &[usize]) -> (Vec<Reply>, Vec<usize>) {
    let mut sizes = Vec::new();
    let replies = with_ranks(job, processes, |ranks| {
        let mut ask = |request: Vec<u8>| {
            let is_lost = losses.contains(&sizes.len());
            sizes.push(request.len());
            let order = postcard::from_bytes(&Request::decode(&request).growth).unwrap();
            assert_eq!(Dialogue::is_read(&request), matches!(order, orders::Order::Recall { .. }));
            ranks((sizes.len() as u64, request), is_lost)
        };
        let mut dialogue = Dialogue::begin(job.clone(), Input::default(), &mut ask, &drop).unwrap();
        dialogue.standing(false).unwrap();
        lines.iter().map(|line| dialogue.reply(line.to_string().as_bytes(), None).unwrap()).collect()
    });
    (replies, sizes)
}

/// It stands for a commit that the job needs while a lone rank waits.
const WANTS_COMMIT: &[u8] = &[];

/// They take a request with its id, and whether to start anew before it.
type Ranks<'a> = &'a dyn Fn((u64, Vec<u8>), bool) -> Option<Vec<u8>>;

fn with_ranks<T>(job: &PauliJob, processes: u32, launcher: impl FnOnce(Ranks<'_>) -> T) -> T {
    let payload = crate::payload(&Job::Pauli(job.clone()), Mode::default());
    let ((requests, taken), (reports, given)) = (channel::<Option<(u64, Vec<u8>)>>(), channel());
    let taken = Mutex::new(taken);
    // Returns whether to start again.
    let serve = |world: &mut World| {
        let payload = Payload::open(world.payload().try_clone()?, PAYLOAD_HEADER_BYTES)?;
        let mut propagator = payload.propagator(world)?;
        let reader = Reader::new(world, &payload, &mut propagator)?;
        let mut servant = Servant::new(&reader, propagator, payload.header.errors);
        loop {
            let request = (world.rank() == 0).then(|| taken.lock().unwrap().recv().ok()).flatten();
            let request = world.broadcast_value(&request)?;
            let Some(Some((id, bytes))) = request else { return Ok(request.is_some()) };
            if bytes == WANTS_COMMIT {
                servant.save_again(world)?;
                reports.send(Some(Vec::new())).unwrap();
                continue;
            }
            servant.note_id(world, id)?;
            let report = servant.obey(world, Request::decode(&bytes))?;
            if world.rank() == 0 {
                reports.send(Some(postcard::to_stdvec(&report).unwrap())).unwrap();
            }
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let run = || local::run_with(processes, Options { payload: &payload, ..Options::default() }, serve);
            while run().inspect_err(|_| reports.send(None).unwrap()).unwrap()[0] {}
        });
        let requests = requests;
        launcher(&|request, is_lost| {
            if is_lost {
                requests.send(None).unwrap();
            }
            requests.send(Some(request)).unwrap();
            given.recv().unwrap()
        })
    })
}

fn assert_matches_reference(reply: &Reply, mut whole: PauliJob, point: &[f64]) {
    whole.parameters = point.to_vec();
    let answer = reference::solve(&Job::Pauli(whole), u64::MAX).unwrap().answer;
    let (Reply::Found(_, found), Results::Fresh { evaluations, .. }) = (reply, answer.results) else {
        panic!("{reply:?} has no value")
    };
    let numbers = |value, dropped: f64, slopes: &[f64]| [&[value, dropped * dropped], slopes].concat();
    let right = numbers(evaluations[0].value, evaluations[0].dropped, &evaluations[0].slopes);
    let own = numbers(found.value, found.dropped, &found.slopes);
    assert!(
        own.len() == right.len() && own.iter().zip(&right).all(|(a, b)| (a - b).abs() < 1e-11),
        "{own:?} {right:?}"
    );
}

fn rotation(seed: u32) -> Value {
    let (first, other) = (seed % QUBITS, (seed % QUBITS + 1 + seed / 7 % 2) % QUBITS);
    let letter = |number: u32| ["X", "Y", "Z"][number as usize % 3];
    let pauli = format!("{}{first} {}{other}", letter(seed / 16), letter(seed / 64));
    json!({"pauli": pauli, "parameter": seed / 256 % 2, "scale": f64::from(seed / 512 % 9 + 1) / 8.0})
}

fn gates() -> impl Strategy<Value = Vec<Value>> {
    let clifford = |name, qubit: u32| json!({"gate": name, "qubits": [qubit % QUBITS]});
    let entry = prop_oneof![
        30 => any::<u32>().prop_map(|seed| vec![rotation(seed)]),
        4 => any::<u32>().prop_map(move |seed| vec![clifford("s", seed), rotation(seed), clifford("sdg", seed)]),
        1 => any::<u32>().prop_map(move |seed| vec![clifford("h", seed)]),
        2 => (0..CLIFFORDS.len(), 0..QUBITS, 1..QUBITS).prop_map(|(gate, qubit, further)| {
            let (name, images) = CLIFFORDS[gate];
            vec![json!({"gate": name, "qubits": ([qubit, (qubit + further) % QUBITS][..images.len() / 2])})]
        }),
    ];
    vec(entry, 0..24).prop_map(|entries| entries.concat())
}

fn rules() -> impl Strategy<Value = Value> {
    prop::sample::select(vec![
        json!({"pool": [[{"pauli": "Y2 X3", "coefficient": 1}]]}),
        json!({"min_coefficient": 1e-3, "max_weight": 4}),
        json!({"min_coefficient": 1e-4, "max_length": 6}),
        json!({"observable": []}),
        json!({"min_coefficient": 1e-3, "initial_state": [2], "pool": [[{"pauli": "Y2 X3", "coefficient": 1}]], "preparation": [
            {"gate": "sx", "qubits": [2]}, {"gate": "cy", "qubits": [2, 3]}, {"gate": "h", "qubits": [3]}, {"gate": "s", "qubits": [3]},
        ]}),
    ])
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(6), ..Default::default() })]

    #[test]
    fn steps_match_the_reference_and_no_loss_or_point_between_them_changes_a_bit(
        (fields, own, steps) in (rules(), gates(), vec(gates(), 1..6)),
        ends in vec(prop::bool::weighted(0.3), 6),
        (processes, losses, points) in (1..5u32, vec(0..40usize, 0..8), vec(any::<bool>(), 6)),
    ) {
        let (grown, point) = (job(&fields, &own), [0.3, -0.9]);
        let line = |(step, &is_at_end)| json!({"grow": step, "at": if is_at_end { "end" } else { "start" }});
        let lines: Vec<_> = steps.iter().zip(&ends).map(line).collect();
        let (plain, _) = converse(&grown, &lines, processes, &[]);
        let mixed = lines.iter().zip(&points).flat_map(|(line, &is_followed)| {
            [line.clone()].into_iter().chain(is_followed.then(|| json!(point)))
        });
        let mut replies = converse(&grown, &mixed.collect::<Vec<_>>(), processes, &losses).0.into_iter();
        let mut all = own;
        for (((step, plain), is_followed), is_at_end) in steps.into_iter().zip(plain).zip(points).zip(ends) {
            all = if is_at_end { [all, step] } else { [step, all] }.concat();
            assert_matches_reference(&plain, job(&fields, &all), &grown.parameters);
            prop_assert_eq!(replies.next(), Some(plain));
            if is_followed {
                assert_matches_reference(&replies.next().unwrap(), job(&fields, &all), &point);
            }
        }
    }

    #[test]
    fn damaged_notes_never_panic(bytes in vec(any::<u8>(), 0..200)) {
        prop_assert!(Notes::default().extend(&bytes).is_none_or(|steps| steps.len() * 16 <= bytes.len()));
    }
}

#[test]
fn a_long_step_goes_in_bounded_requests_and_survives_a_loss_at_each() {
    let fields = json!({"max_weight": 2, "min_coefficient": 1e-9});
    let slight = |seed: u32| json!({"pauli": rotation(seed.wrapping_mul(2_654_435_761))["pauli"], "angle": 0.01});
    let (long, flip): (Vec<_>, _) = ((0..5000).map(slight).collect(), vec![json!({"gate": "x", "qubits": [2]})]);
    let (grown, lines) = (job(&fields, &[rotation(5)]), [json!({"grow": long}), json!({"grow": flip, "at": "start"})]);
    let (plain, sizes) = converse(&grown, &lines, 2, &[]);
    assert_matches_reference(&plain[1], job(&fields, &[flip, long, vec![rotation(5)]].concat()), &grown.parameters);
    assert!(sizes.iter().sum::<usize>() > 200 << 10 && sizes.iter().all(|&bytes| bytes < 48 << 10), "{sizes:?}");
    for loss in 0..sizes.len() {
        assert_eq!(converse(&grown, &lines, 2, &[loss]).0, plain);
    }
}

#[test]
fn a_launcher_that_returns_keeps_the_steps_of_its_stand_in() {
    let (grown, grow) = (job(&json!({}), &[rotation(5)]), |seed| json!({"grow": [rotation(seed)]}));
    for line in [json!([0.1, 0.2]), grow(78), grow(3), json!({"steps": 3}), json!({"steps": 4})] {
        with_ranks(&grown, 2, |ranks| {
            let client = |first_id| {
                let mut ids = first_id..;
                move |request| ranks((ids.next()?, request), false)
            };
            let [mut first, mut second, mut third] = [1000, 2000, 3000].map(client);
            let begin = |ask| Dialogue::begin(grown.clone(), Input::default(), ask, &drop).unwrap();
            let reply = |to: &mut Dialogue<'_>, line: &Value| to.reply(line.to_string().as_bytes(), None).unwrap();
            let mut cut_off = begin(&mut first);
            cut_off.standing(false).unwrap();
            reply(&mut cut_off, &grow(77));
            let mut stand_in = begin(&mut second);
            for line in [json!({"steps": 1}), grow(78), grow(79)] {
                reply(&mut stand_in, &line);
            }
            match reply(&mut cut_off, &line) {
                Reply::Refusal(error) if line["steps"] == 4 => assert!(error.cause.contains("grown by 3"), "{error}"),
                Reply::Refusal(_) => assert_eq!(line, grow(3)),
                Reply::Place(steps) => assert_eq!(line["steps"], steps),
                found => assert!(line != grow(3) && found == converse(&grown, &[grow(77), line.clone()], 2, &[]).0[1]),
            }
            assert_eq!(begin(&mut third).standing(false).unwrap(), stand_in.standing(false).unwrap(), "{line}");
            assert_eq!(reply(&mut cut_off, &json!({"steps": 3})), Reply::Place(3));
        });
    }
}

/// Each order of a step in turn is carried out, and memory runs out before it is answered.
#[test]
fn the_ranks_hold_no_step_that_was_refused() {
    let (grown, line) = (job(&json!({}), &[rotation(5)]), json!({"grow": [rotation(77)]}));
    let orders = |lines| converse(&grown, lines, 2, &[]).1.len();
    for refused in orders(&[])..orders(std::slice::from_ref(&line)) {
        with_ranks(&grown, 2, |ranks| {
            let mut numbers = 0..;
            let mut ask = |request| {
                let number = numbers.next()?;
                let report = ranks((number as u64, request), false);
                if number == refused { Some(Dialogue::too_large("a buffer".into())) } else { report }
            };
            let mut dialogue = Dialogue::begin(grown.clone(), Input::default(), &mut ask, &drop).unwrap();
            dialogue.standing(false).unwrap();
            assert_eq!(dialogue.reply(line.to_string().as_bytes(), None).unwrap(), Reply::TooLarge("a buffer".into()));
            let standing =
                Dialogue::begin(grown.clone(), Input::default(), &mut ask, &drop).unwrap().standing(false).unwrap();
            assert_eq!(standing.steps, 0, "order {refused}");
        });
    }
}

#[test]
fn a_step_costs_the_same_however_many_came_before() {
    let step = json!({"grow": (0..40).map(|seed| rotation(97 * seed)).collect::<Vec<_>>()});
    let (_, sizes) = converse(&job(&json!({"max_weight": 2}), &[]), &vec![step; 60], 2, &[]);
    let bytes: Vec<usize> = sizes.rchunks(2).map(|two| two.iter().sum()).collect();
    assert!(sizes.len() <= 2 * 60 + 3 && bytes[0] <= bytes[55] + 16, "{sizes:?}");
}

/// The qubits lie in three words of a key.
#[test]
fn so_does_a_step_whose_clifford_gates_do_not_cancel_if_no_cut_off_goes_by_weight() {
    let step = json!([
        {"gate": "h", "qubits": [2]}, {"pauli": "Y2 Z40", "angle": 0.3}, {"gate": "cy", "qubits": [2, 69]},
        {"pauli": "X69", "parameter": 1}, {"gate": "cx", "qubits": [69, 40]}, {"gate": "sx", "qubits": [40]},
    ]);
    let pool = ["X2", "Y2", "Y40", "X69", "Y2 X40", "X2 Y69", "Y40 Y69"]
        .map(|pauli| [json!({"pauli": pauli, "coefficient": 1})]);
    let fields = json!({"qubits": 70, "min_coefficient": 1e-3, "pool": pool});
    let (grown, lines) = (job(&fields, &[]), vec![json!({"grow": step}); 30]);
    let (replies, sizes) = converse(&grown, &lines, 2, &[]);
    assert!(sizes.len() <= 3 * 30 + 3, "{sizes:?}");
    for (reply, steps) in replies.iter().zip(1..) {
        let gates = vec![step.as_array().unwrap().clone(); steps].concat();
        assert_matches_reference(reply, job(&fields, &gates), &grown.parameters);
    }
    for loss in 0..12 {
        assert_eq!(converse(&grown, &lines[..3], 2, &[loss]).0, replies[..3]);
    }
}

/// See `journal/bugs/N3-steps-with-clifford-gates-took-the-square.md`.
#[test]
#[should_panic = "each step passes all gates again"]
fn known_issue_so_does_such_a_step_under_max_weight() {
    let step = json!({"grow": [{"gate": "h", "qubits": [2]}, rotation(5)]});
    let (_, sizes) = converse(&job(&json!({"max_weight": 2}), &[]), &vec![step; 20], 2, &[]);
    assert!(sizes.len() <= 3 * 20 + 3, "each step passes all gates again");
}

#[test]
fn a_long_scan_stops_adding_to_the_notes() {
    let pool = vec![json!([{"pauli": "Y2", "coefficient": 1}]); 500];
    let points: Vec<_> = (0..40).map(|number| json!([number, 0])).collect();
    let (_, sizes) = converse(&job(&json!({"pool": pool, "errors": false}), &[rotation(5)]), &points, 2, &[]);
    assert!((64 << 10..72 << 10).contains(&sizes.iter().sum::<usize>()), "{sizes:?}");
}

/// One client is held up before each of its requests in turn. Meanwhile another adds a step of its own and is lost, before
/// each of its own in turn.
#[test]
fn a_client_that_has_lost_its_turn_writes_over_no_step_and_leaves_no_half_of_one() {
    let grown = job(&json!({"max_weight": 2, "min_coefficient": 1e-9}), &[rotation(5)]);
    let step = |angle: f64, gates| {
        json!({"grow": vec![json!({"pauli": "X2 Y3", "angle": angle}); gates], "at": "start"}).to_string().into_bytes()
    };
    let (own, others) = (step(0.01, 2500), [step(0.02, 1), step(0.03, 2500)]);
    for (held, lost) in (0..12).flat_map(|held| (0..14).map(move |lost| (held, lost))) {
        with_ranks(&grown, 1, |ranks| {
            let converse = |first_id: u64, lines: &[&[u8]], before: &mut dyn FnMut(u64) -> bool| {
                let mut sent = 0..;
                let mut ask = |request| {
                    sent.next().filter(|it| before(*it)).and_then(|it| ranks((first_id + it, request), false))
                };
                let mut dialogue = Dialogue::begin(grown.clone(), Input::default(), &mut ask, &drop).ok()?;
                let steps = dialogue.standing(false).ok()?.steps;
                dialogue.reply(json!({"steps": steps}).to_string().as_bytes(), None).ok()?;
                let replies = lines.iter().map_while(|line| dialogue.reply(line, None).ok());
                Some((steps, replies.filter(|reply| matches!(reply, Reply::Found(..))).count()))
            };
            let mut confirmed = 0;
            let mut interrupt = |request| {
                if request == held {
                    confirmed =
                        converse(2000, &[&others[0], &others[1]], &mut |it| it < lost).map_or(0, |(_, added)| added);
                }
                true
            };
            let (_, added) = converse(1000, &[&own], &mut interrupt).unwrap();
            assert_eq!(converse(3000, &[], &mut |_| true), Some((confirmed + added, 0)), "{held} {lost}");
        });
    }
}

/// A client whose next orders go to other ranks than its last.
fn wanderer<'a>(first_id: u64, ranks: &'a Cell<Ranks<'a>>) -> impl FnMut(Vec<u8>) -> Option<Vec<u8>> + 'a {
    let mut ids = first_id..;
    move |request| ranks.get()((ids.next()?, request), false)
}

fn reply_to(dialogue: &mut Dialogue<'_>, line: &Value) -> std::result::Result<Reply, Broken> {
    dialogue.reply(line.to_string().as_bytes(), None)
}

/// Has a new client go on from no steps, and returns how many the ranks had, with its replies.
fn visit(job: &PauliJob, ranks: Ranks<'_>, first_id: u64, lines: &[Value]) -> (usize, Vec<Reply>) {
    let ranks = Cell::new(ranks);
    let mut ask = wanderer(first_id, &ranks);
    let mut dialogue = Dialogue::begin(job.clone(), Input::default(), &mut ask, &drop).unwrap();
    let steps = dialogue.standing(false).unwrap().steps;
    reply_to(&mut dialogue, &json!({"steps": 0})).unwrap();
    (steps, lines.iter().map(|line| reply_to(&mut dialogue, line).unwrap()).collect())
}

/// Two folders share some steps, and then each has its own: fewer, as many or more, and of equal lengths or not.
#[test]
fn a_client_writes_only_into_notes_that_its_own_continue() {
    let grown = job(&json!({}), &[rotation(5)]);
    let step = |angle: f64, gates| json!({"grow": vec![json!({"pauli": "X2 Y3", "angle": angle}); gates]});
    for (shared, further, gates) in [(0, 1, 1), (0, 2, 1), (0, 3, 1), (1, 1, 1), (1, 1, 9), (2, 1, 1), (1, 0, 1)] {
        let own = [step(0.1, 1), step(0.2, 1), step(0.3, 1)];
        let others = [&own[..shared], &vec![step(0.4, gates); further][..]].concat();
        with_ranks(&grown, 2, |first| {
            with_ranks(&grown, 2, |second| {
                let (_, confirmed) = visit(&grown, second, 2000, &others);
                let ranks = Cell::new(first);
                let mut ask = wanderer(1000, &ranks);
                let mut client = Dialogue::begin(grown.clone(), Input::default(), &mut ask, &drop).unwrap();
                client.standing(false).unwrap();
                own[..2].iter().for_each(|line| _ = reply_to(&mut client, line).unwrap());
                ranks.set(second);
                let (reply, case) = (reply_to(&mut client, &own[2]), format!("{shared} {further} {gates}"));
                match (shared, further) {
                    // Those ranks have only gone back, and get the confirmed steps again.
                    (1, 0) => {
                        assert_eq!(visit(&grown, second, 3000, &own), (3, converse(&grown, &own, 2, &[]).0));
                        assert!(reply.is_ok() && client.take_news_of_repair() && !client.take_news_of_repair());
                        return;
                    }
                    (2, _) => assert!(matches!(reply, Ok(Reply::Refusal(_))), "{case}: {reply:?}"),
                    _ => assert!(matches!(reply, Err(Broken::OtherHistory)), "{case}: {reply:?}"),
                }
                assert_eq!(visit(&grown, second, 3000, &others), (others.len(), confirmed), "{case}");
            })
        });
    }
}

/// Both sets of ranks read the terms for the same order. The client hears the first, and then speaks to the second.
#[test]
fn ranks_keep_no_answer_that_was_judged_by_other_notes() {
    let grown = job(&json!({}), &[rotation(5)]);
    let [own, other] = [0.1, 0.2].map(|angle| json!({"grow": [{"pauli": "X2 Y3", "angle": angle}]}));
    with_ranks(&grown, 1, |first| {
        with_ranks(&grown, 1, |second| {
            let (_, confirmed) = visit(&grown, second, 2000, std::slice::from_ref(&other));
            let (mut ids, is_armed, has_moved) = (0.., Cell::new(false), Cell::new(false));
            let mut ask = |request: Vec<u8>| {
                let request = (ids.next()?, request);
                if has_moved.get() {
                    return second(request, false);
                }
                if is_armed.get() {
                    has_moved.set(second(request.clone(), false).is_some());
                }
                first(request, false)
            };
            let mut client = Dialogue::begin(grown.clone(), Input::default(), &mut ask, &drop).unwrap();
            client.standing(false).unwrap();
            is_armed.set(true);
            assert!(matches!(reply_to(&mut client, &own), Ok(Reply::Refusal(_))));
            assert_eq!(visit(&grown, second, 3000, std::slice::from_ref(&other)), (1, confirmed));
        })
    });
}

/// The stand-in reads the same file, and gets to each later line in turn while the first host waits at each earlier one.
#[test]
fn a_launcher_that_returns_gives_a_file_the_replies_of_a_calm_run() {
    let grown = job(&json!({}), &[rotation(5)]);
    let (grow, steps) = (|seed| json!({"grow": [rotation(seed)]}), |count: u32| json!({"steps": count}));
    let bad = json!({"grow": [{"pauli": "X2", "angle": 0.3}], "at": "nowhere"});
    let point = |number: u32| json!([0.1, number]);
    let lines = [
        [point(1), steps(1), point(2), steps(0), grow(77), point(3), steps(2), point(4)],
        [steps(1), bad, steps(1), point(5), steps(2), steps(1), grow(78), point(6)],
    ]
    .concat();
    let input = Input::of_file(lines.iter().map(Value::to_string));
    let read = |pause: usize, progress: usize| {
        with_ranks(&grown, 1, |ranks| {
            let ranks = Cell::new(ranks);
            let [mut first, mut second] = [1000, 2000].map(|id| wanderer(id, &ranks));
            let begin = |ask| Dialogue::begin(grown.clone(), input, ask, &drop).unwrap();
            let (mut host, mut replies) = (begin(&mut first), Vec::new());
            host.standing(false).unwrap();
            replies.extend(lines[..pause].iter().map(|line| reply_to(&mut host, line).unwrap()));
            let mut stand_in = begin(&mut second);
            lines[..progress].iter().for_each(|line| _ = reply_to(&mut stand_in, line).unwrap());
            replies.extend(lines[pause..].iter().map(|line| reply_to(&mut host, line).unwrap()));
            replies
        })
    };
    let calm = read(0, 0);
    for pause in 0..lines.len() {
        for progress in [5, lines.len()] {
            assert_eq!(read(pause, progress), calm, "{pause} {progress}");
        }
    }
}

#[test]
fn a_stored_answer_has_the_errors_that_the_job_asks_for_whatever_its_client_does() {
    let with = |fields: Value| job(&fields, &[rotation(5), rotation(77)]);
    let settings = [json!({"estimate": true}), json!({}), json!({"errors": false})].map(with);
    let lines = [json!([0.1, 0.2]), json!([0.1, 0.2]), json!([0.7, 1.1])];
    for served in &settings {
        let expected = converse(served, &lines, 1, &[]).0;
        for own in &settings {
            assert_eq!(with_ranks(served, 1, |ranks| visit(own, ranks, 0, &lines).1), expected);
        }
    }
}

/// A host joins before each order of a long step in turn.
#[test]
fn a_commit_between_the_pieces_of_a_note_waits_for_no_client_and_holds_no_half_note() {
    let grown = job(&json!({"max_weight": 2, "min_coefficient": 1e-9}), &[rotation(5)]);
    let line = json!({"grow": vec![json!({"pauli": "X2 Y3", "angle": 0.01}); 2500], "at": "start"});
    let (calm, sizes) = converse(&grown, std::slice::from_ref(&line), 1, &[]);
    let mut notes_again = 0;
    for joined in 0..sizes.len() as u64 {
        with_ranks(&grown, 1, |ranks| {
            let mut ids = 0..;
            let mut ask = |request| {
                let id = ids.next()?;
                if id == joined {
                    ranks((id, WANTS_COMMIT.into()), false);
                }
                ranks((id, request), false)
            };
            let mut client = Dialogue::begin(grown.clone(), Input::default(), &mut ask, &drop).unwrap();
            client.standing(false).unwrap();
            assert_eq!(reply_to(&mut client, &line).unwrap(), calm[0]);
            notes_again += usize::from(ids.start > sizes.len() as u64);
            assert_eq!(visit(&grown, ranks, 1000, &[]).0, 1);
        });
    }
    assert!(notes_again > 0, "no commit has taken the place of a half note");
}
