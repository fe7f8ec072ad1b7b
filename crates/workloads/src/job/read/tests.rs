use std::collections::HashSet;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::job::{Job, Pattern, SyntheticJob, Values};

const PAULI: &str = r#"{"kind": "pauli", "qubits": 3,
 "observable": [{"pauli": "Z1", "coefficient": 1.0}],
 "gates": [{"pauli": "X1", "parameter": 0},
           {"pauli": "Z0 Z1", "parameter": 1, "scale": 2},
           {"pauli": "Y2", "angle": 0.3}],
 "parameters": [0.785, 1.2], "max_weight": 8, "min_coefficient": 1e-4,
 "evaluate_at": [[0.7, 1.3]]}"#;
const CIRCUIT: &str = r#"{"kind": "pauli", "qubits": 3, "initial_state": [1, 0], "max_length": 4,
 "observable": [{"majorana": [2, 3], "coefficient": 1.0}],
 "gates": [{"gate": "cx", "qubits": [2, 0]}, {"majorana": [1, 4], "angle": 0.3}]}"#;
const AFRESH: &str = r#"{"kind": "pauli", "qubits": 2, "observable": [], "gradient": false, "values_of_last": [0, 3],
 "gates": [{"gate": "h", "qubits": [0]}, {"pauli": "Z0", "angle": 1}, {"gate": "h", "qubits": [0]}],
 "preparation": [], "pool": [[{"pauli": "Y1", "coefficient": 1}]], "operator": {"folder": "out", "above": 0.1}}"#;
const SYNTHETIC: &str = r#"{"kind": "synthetic", "terms": 9000, "layers": 50, "one_in": 5, "pattern": "xor"}"#;

fn parse(text: &str) -> Job {
    Job::parse(text.as_bytes()).unwrap()
}

fn edit(text: &str, from: &str, to: &str) -> String {
    assert!(text.contains(from), "{from}");
    text.replacen(from, to, 1)
}

#[test]
fn defaults_are_filled_in() {
    let job = SyntheticJob {
        terms: 9000,
        layers: 50,
        one_in: 5,
        pattern: Pattern::Xor,
        values: Values::F64,
        seed: 1,
        spread: 0,
        shifts: 50,
        evaluations: 1,
    };
    assert_eq!(parse(SYNTHETIC), Job::Synthetic(job));
    let seeded = edit(SYNTHETIC, "}", r#", "seed": 18446744073709551615}"#);
    assert_eq!(parse(&seeded), Job::Synthetic(SyntheticJob { seed: u64::MAX, ..job }));
}

#[test]
fn formatting_changes_neither_the_job_nor_its_fingerprint() {
    let halves = r#""coefficient": 0.25}, {"coefficient": 0.75, "pauli": "i0 z01"}"#;
    for (clean, variant) in [
        (PAULI, format!("\u{feff}{}\r\n\r\n", PAULI.replace('\n', "\r\n"))),
        (PAULI, edit(PAULI, "Z0 Z1", "  z1 \\t\u{a0}z0 ")),
        (PAULI, edit(PAULI, r#""coefficient": 1.0}"#, halves)),
        (PAULI, edit(PAULI, r#""parameter": 0"#, r#""parameter": 0.0, "scale": 1, "angle": null"#)),
        (PAULI, edit(PAULI, r#""qubits": 3"#, r#""qubits": 3, "initial_state": []"#)),
        (CIRCUIT, edit(CIRCUIT, "[1, 0]", "[0, 1]")),
        (CIRCUIT, edit(CIRCUIT, r#""majorana": [2, 3], "coefficient": 1"#, r#""pauli": "Z1", "coefficient": -1"#)),
        (CIRCUIT, edit(CIRCUIT, "4,", r#"4, "preparation": [], "absorb": true,"#)),
        (AFRESH, edit(AFRESH, "false", r#"false, "absorb": true, "slope_floor": 0"#)),
        (SYNTHETIC, edit(SYNTHETIC, "9000", "9e3")),
        (SYNTHETIC, edit(SYNTHETIC, "xor", "XOR ")),
        (SYNTHETIC, edit(SYNTHETIC, "}", r#", "seed": 1, "shifts": 271, "values": "f64"}"#)),
    ] {
        assert_eq!(parse(&variant), parse(clean), "{variant}");
        assert_eq!(parse(&variant).fingerprint(), parse(clean).fingerprint());
    }
    assert_ne!(parse(PAULI).fingerprint(), parse(&edit(PAULI, "0.3", "0.31")).fingerprint());
    for (from, to) in [("cx", "cz"), ("[1, 0]", "[1]"), ("4,", "5,")] {
        assert_ne!(parse(CIRCUIT).fingerprint(), parse(&edit(CIRCUIT, from, to)).fingerprint());
    }
    assert_eq!(parse(&edit(PAULI, "Y2", "I")), parse(&edit(PAULI, "Y2", "")));
}

/// State folders are known by them. These are what the code of commit 752b25e gives.
#[test]
fn fingerprints_outlast_new_fields() {
    for (job, stored) in [
        (PAULI, "3ccd60375f68a51e2900b3d693fc78e596b99645182da5052b741209799b7a22"),
        (CIRCUIT, "56806d3dc3341dce90d9adc9554abef808b4917a8438450c4b6431181f588e1f"),
        (AFRESH, "3f5bdee4b815a680a17dff8f17e655feea0a6ee46ea4f239d0dec323e2b779e1"),
        (SYNTHETIC, "785167b7442e378aeb71b956543733f1121cb1506708d520284df1f2dca9e023"),
    ] {
        assert_eq!(blake3::Hash::from(parse(job).fingerprint()).to_hex().as_str(), stored, "{job}");
    }
    let fields = [
        r#""slope_floor": 0"#,
        r#""slope_floor": 0.1"#,
        r#""preparation": [{"gate": "h", "qubits": [0]}]"#,
        r#""preparation": [{"gate": "h", "qubits": [1]}]"#,
        r#""preparation": [{"gate": "h", "qubits": [1]}], "slope_floor": 0"#,
        r#""check": false"#,
    ];
    let with = |field| parse(&edit(PAULI, "{", &format!("{{{field}, "))).fingerprint();
    assert_eq!(HashSet::from(fields.map(with)).len(), fields.len());
}

#[test]
fn an_error_gives_the_place_and_the_cause() {
    for (clean, from, to, message) in [
        (PAULI, "Z0 Z1", "Z0 Z3", "line 4, column 22, at gates[1].pauli: qubit 3 is out of range"),
        (PAULI, "Z0 Z1", "Z0 x0", "at gates[1].pauli: qubit 0 is named twice"),
        (PAULI, "Z0 Z1", "Z0Z1", "\"Z0Z1\" is not X, Y, Z or I"),
        (PAULI, "Z0 Z1", "Z+1", "\"Z+1\" is not X, Y, Z or I"),
        (PAULI, "Z0 Z1", "\u{3c3}1", "is not X, Y, Z or I"),
        (PAULI, r#""angle""#, r#""angel""#, "line 5, column 28, at gates[2]: unknown field \"angel\""),
        (PAULI, "0.3", r#"0.3, "angle": 0.3"#, "at gates[2]: the field \"angle\" is given twice"),
        (PAULI, "0.3", r#"0.3, "parameter": 0"#, "at gates[2]: a gate takes \"angle\" or \"parameter\", not both"),
        (PAULI, r#", "angle": 0.3"#, "", "has neither"),
        (PAULI, "0.3", r#"0.3, "scale": 2"#, "at gates[2].scale: only a \"parameter\" is scaled"),
        (PAULI, "0.3", r#""0.3""#, "at gates[2].angle: expected a number, found the string \"0.3\""),
        (PAULI, "0.3", "1e999", "1e999 is too large"),
        (PAULI, "0.3", "NaN", "numbers must be finite"),
        (PAULI, r#""parameter": 1"#, r#""parameter": 2"#, "at gates[1].parameter: parameter 2 is out of range"),
        (PAULI, "[0.7, 1.3]", "[0.7]", "at evaluate_at[0]: the point has length 1, but \"parameters\" has length 2"),
        (PAULI, "1.3", "1e308", "parameter 1 times its gate's scale overflows"),
        (PAULI, "1e-4", "-1e-4", "at min_coefficient: cannot be negative"),
        (PAULI, r#"{"pauli": "Y2", "angle": 0.3}"#, r#"["Y2", 0.3]"#, "expected an object, found a list"),
        (PAULI, "\"qubits\": 3", "\"qubits\": 65537", "from 1 to 65536, found 65537"),
        (PAULI, "]]}", "]]", "line 7, column 28: the JSON stops short"),
        (CIRCUIT, "cx", "t", "at gates[0].gate: expected \"id\" or \"x\""),
        (CIRCUIT, "[2, 0]", "[2]", "at gates[0].qubits: the list has length 1, but \"cx\" takes 2"),
        (CIRCUIT, "[2, 0]", "[2, 2]", "at gates[0].qubits[1]: qubit 2 is named twice"),
        (CIRCUIT, "[2, 0]", r#"[2, 0], "angle": 1"#, "unknown field \"angle\""),
        (CIRCUIT, r#""gate": "cx", "#, "", "at gates[0]: the field \"gate\" is missing"),
        (CIRCUIT, r#""gate": "cx""#, r#""name": "cx""#, "at gates[0]: the field \"gate\" is missing"),
        (CIRCUIT, r#""cx""#, r#""rzz", "angle": 1"#, "a rotation is written like"),
        (
            CIRCUIT,
            "4,",
            r#"4, "preparation": [{"pauli": "X0", "angle": 1}],"#,
            "at preparation[0]: a preparation takes",
        ),
        (CIRCUIT, "4,", r#"4, "preparation": [{"gate": "x", "qubits": [3]}],"#, "at preparation[0].qubits[0]"),
        (CIRCUIT, "4,", r#"4, "slope_floor": -1,"#, "at slope_floor: cannot be negative; with 0"),
        (CIRCUIT, "4,", r#"4, "absorb": 1,"#, "at absorb: expected true or false"),
        (AFRESH, "false", r#"false, "slope_floor": 0.1"#, "at slope_floor: a job with \"gradient\": false"),
        (CIRCUIT, "[1, 0]", "[1, 3]", "at initial_state[1]: expected a whole number from 0 to 2"),
        (CIRCUIT, "[1, 4]", "[4, 1]", "at gates[1].majorana: the indices must rise"),
        (CIRCUIT, "[1, 4]", "[1, 6]", "from 0 to 5"),
        (CIRCUIT, "[1, 4]", r#"[1, 4], "pauli": "X0""#, "not both"),
        (CIRCUIT, "\"max_length\"", r#""max_weight": 2, "max_length""#, "at max_length: a job takes"),
        (CIRCUIT, "4,", r#"4, "check": 1,"#, "at check: expected true or false"),
        (CIRCUIT, "4,", r#"4, "pool": [],"#, "at pool: only a job with \"gradient\": false"),
        (AFRESH, "false", r#"false, "check": true"#, "at check: a job with no gradient"),
        (AFRESH, "[0, 3]", "[3, 0]", "must rise"),
        (AFRESH, "[0, 3]", "[4]", "from 0 to 3"),
        (AFRESH, "[0, 3]", "[2]", "at values_of_last: the last 2 gates have no value of their own"),
        (AFRESH, r#""preparation": [],"#, "", "at values_of_last: these values leave out the first"),
        (AFRESH, "Y1", "Y2", "at pool[0][0].pauli: qubit 2 is out of range"),
        (AFRESH, "out", "", "at operator.folder: the name is empty"),
        (AFRESH, "false", r#"false, "evaluate_at": [[]]"#, "the operator is that of one point"),
        (SYNTHETIC, "synthetic", "dense", "at kind: expected \"synthetic\" or \"pauli\""),
        (SYNTHETIC, r#""terms": 9000,"#, "", "line 1, column 1: the field \"terms\" is missing"),
        (SYNTHETIC, "9000", "0", "at terms: expected a whole number from 1 to 1099511627776, found 0"),
        (SYNTHETIC, "9000", "90.5", "found 90.5"),
        (SYNTHETIC, "}", r#", "seed": 1e19}"#, "in digits alone from 2^53 on, found 1e19"),
        (SYNTHETIC, "}", r#", "spread": 33}"#, "from 0 to 32"),
        (SYNTHETIC, r#""xor""#, r#""zipf", "shifts": 3"#, "at shifts: only the pattern \"xor\""),
        (SYNTHETIC, "}", ",}", "comma"),
        (SYNTHETIC, "}", "} // small", "JSON has no comments"),
        (SYNTHETIC, SYNTHETIC, " \n", "the text is empty"),
    ] {
        let error = Job::parse(edit(clean, from, to).as_bytes()).unwrap_err().to_string();
        assert!(error.contains(message), "{to}: {error}");
    }
    assert!(Job::parse(b"\xff\xfe{\0").unwrap_err().cause.contains("not UTF-8"));
    assert!(Job::parse(&[b'['; 100_000]).is_err());
}

#[test]
fn an_error_has_the_same_place_with_any_line_ends() {
    for (from, to, line) in
        [("Z0 Z1", "Z0 Z3", 4), ("0.3", "\u{2212}0.3", 5), ("\"Y2\",", "\"Y2\"", 5), ("]]}", "]]", 7)]
    {
        let error = |line_end| Job::parse(edit(PAULI, from, to).replace('\n', line_end).as_bytes()).unwrap_err();
        assert_eq!(error("\n").line, line, "{to}");
        assert_eq!([error("\r\n"), error("\r")], [error("\n"), error("\n")]);
    }
}

#[test]
fn a_short_file_of_strings_that_are_long_written_out_is_refused() {
    let gates = vec![r#"{"majorana": [0], "angle": 1}"#; 2000].join(",");
    let job = format!(r#"{{"kind": "pauli", "qubits": 65536, "max_length": 2, "observable": [], "gates": [{gates}]}}"#);
    assert!(Job::parse(job.as_bytes()).unwrap_err().cause.contains("more than the limit of 134217728 factors"));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4096, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn a_damaged_build_line_is_refused_or_fits_the_job(
        (place, removed, inserted) in (any::<prop::sample::Index>(), 0usize..4, "[\\]\\[{}\":,0-9e. é-]{0,3}"),
    ) {
        let Job::Pauli(job) = parse(PAULI) else { unreachable!() };
        let mut bytes = Vec::from(r#"{"build": [0.5, 1e30], "slope_floor": 0.1}"#);
        prop_assert_eq!(job.parse_rebuild(&bytes).unwrap().unwrap().point, [0.5, 1e30]);
        let start = place.index(bytes.len());
        bytes.splice(start..bytes.len().min(start + removed), inserted.bytes());
        if let Ok(Some(build)) = job.parse_rebuild(&bytes) {
            prop_assert!(build.point.len() == 2 && (2.0 * build.point[1]).is_finite());
            prop_assert!(build.slope_floor.is_none_or(|floor| floor >= 0.0));
        }
    }

    #[test]
    fn a_damaged_file_is_read_or_refused_at_a_place_within_it(
        clean in prop::sample::select(&[PAULI, CIRCUIT, AFRESH, SYNTHETIC][..]),
        edits in prop::collection::vec((any::<prop::sample::Index>(), 0usize..4, "[\\]\\[{}\":,0-9eXI. \né-]{0,3}"), 1..4),
    ) {
        let mut bytes = Vec::from(clean);
        for (place, removed, inserted) in edits {
            let start = place.index(bytes.len());
            bytes.splice(start..bytes.len().min(start + removed), inserted.bytes());
        }
        if let Err(error) = Job::parse(&bytes) {
            let line = bytes.split(|&byte| byte == b'\n').nth(error.line - 1);
            prop_assert!(line.is_some_and(|line| error.column <= line.len() + 1), "{}", error);
        }
    }
}

#[test]
fn a_build_line_takes_absorb_only_with_gates() {
    let Job::Pauli(job) = parse(&edit(PAULI, r#""qubits""#, r#""takes_gates": true, "qubits""#)) else { panic!() };
    let error = job.parse_rebuild(br#"{"build": [0, 0], "absorb": true}"#).unwrap_err();
    assert_eq!(error.path, "absorb");
    assert!(job.parse_rebuild(br#"{"build": [0, 0], "absorb": true, "gates": []}"#).is_ok());
}

#[test]
fn a_converters_notes_leave_the_job_its_name() {
    let noted = edit(PAULI, r#""qubits""#, r#""converted": {"start_moved": true, "noise_parameter": 1}, "qubits""#);
    let noted = edit(&noted, r#""X1","#, r#""X1", "converted": {"instructions": "1:1 2:0,1,2"},"#);
    assert_eq!(parse(&noted).fingerprint(), parse(PAULI).fingerprint());
}
