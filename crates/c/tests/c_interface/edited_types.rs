//! A saved type that has been edited does not read its old bytes, even under `--accept-changes`.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use crate::support::*;

/// Each before and after its edit.
static IN_C: LazyLock<[PathBuf; 2]> = LazyLock::new(|| ["edited", "edited_again"].map(|name| compile("cc", name)));
static IN_CPP: LazyLock<[PathBuf; 2]> =
    LazyLock::new(|| ["nested", "nested_again"].map(|name| compile_file("c++", &format!("tests/programs/{name}.cpp"))));

fn launch_as_solver(program: &Path, folder: &Path, options: &str, way: &str) -> Command {
    // The program's name belongs to the job.
    succeed(command("ln").arg("-sf").arg(program).arg(folder.join("solver")));
    let mut launch = launch(&format!("run {options} --accept-changes"), folder, "./solver".as_ref());
    launch.arg(way);
    launch
}

fn assert_edit_is_refused([old, edited]: &[PathBuf; 2], way: &str) {
    let folder = tempfile::tempdir().unwrap();
    let launch = |program, options| launch_as_solver(program, folder.path(), options, way);
    succeed(&mut launch(old, "-n 2 --dir state"));
    for options in ["-n 2 --dir state", "-n 3 --dir state --resize"] {
        let ended = launch(edited, options).output().unwrap();
        assert!(!ended.status.success(), "{way}: the edit has passed");
        let log = String::from_utf8_lossy(&ended.stderr);
        assert!(ended.status.code() == Some(1) && log.contains("was saved with other fields"), "{way}: {log}");
    }
    succeed(&mut launch(old, "-n 2 --dir state"));
}

#[test]
fn an_edited_struct_does_not_read_its_old_bytes() {
    for way in ["own", "own and late", "column", "variable", "array", "once", "loop", "numbers", "own numbers"] {
        assert_edit_is_refused(&IN_C, way);
        if !way.ends_with("numbers") {
            let folder = tempfile::tempdir().unwrap();
            let (status, log) = fail(launch_as_solver(&IN_C[0], folder.path(), "-n 1 --no-commit", way).arg("unnamed"));
            assert!(status == 1 && log.contains("is saved as bytes"), "{way}: {log}");
        }
    }
}

#[test]
fn nor_does_a_named_struct_on_a_shelf() {
    assert_edit_is_refused(&IN_C, "shelf");
    let folder = tempfile::tempdir().unwrap();
    let launch = |edit: usize| launch_as_solver(&IN_C[edit], folder.path(), "-n 2 --dir state", "own shelf");
    succeed(&mut launch(0));
    assert!(fail(&mut launch(1)).1.contains("was saved with other fields"));
    succeed(&mut launch(0));
}

#[test]
fn nor_does_a_type_within_a_class() {
    ["within a class", "alias in a class"].into_iter().for_each(|way| assert_edit_is_refused(&IN_CPP, way));
}

#[test]
fn nor_does_a_type_that_the_compiler_does_not_show() {
    for way in ["after a long array", "large", "enum", "union", "enum in a class", "like bases", "like choices"] {
        assert_edit_is_refused(&IN_CPP, way);
    }
}

#[test]
fn nor_do_arrays_whose_lengths_are_constants() {
    assert_edit_is_refused(&IN_C, "lengths");
    for way in ["lengths", "widths", "alias of an array", "array of arrays"] {
        assert_edit_is_refused(&IN_CPP, way);
    }
}

#[test]
fn nor_do_members_that_an_alignment_has_moved() {
    ["aligned member", "aligned type"].into_iter().for_each(|way| assert_edit_is_refused(&IN_CPP, way));
}

#[test]
fn nor_does_a_type_that_is_described_from_outside() {
    ["listed", "listed base", "renamed"].into_iter().for_each(|way| assert_edit_is_refused(&IN_CPP, way));
}

#[test]
#[should_panic = "the edit has passed"]
fn known_issue_nor_does_an_unlisted_member_of_a_union_with_private_ones() {
    assert_edit_is_refused(&IN_CPP, "partly private union");
}

#[test]
fn a_type_whose_edits_could_not_be_seen_is_refused_in_its_first_run() {
    let folder = tempfile::tempdir().unwrap();
    let launch = |way| launch_as_solver(&IN_CPP[0], folder.path(), "-n 1 --no-commit", way);
    for (way, remedy) in [
        ("base of a class", "declare all of its data within HF_MEMBERS"),
        ("member outside", "declare all of its data within HF_MEMBERS"),
        ("unlisted type", "list it with HF_TYPES"),
        ("unlisted in a union", "the type `Bounds`"),
        ("unlisted length", "the length `TAILS`"),
        ("unlisted enum", "list them with HF_ENUM"),
        ("outside in a union", "make it an anonymous union"),
        ("outside in a large struct", "declare all of its data within HF_MEMBERS"),
        ("outside in a large class", "hold that data in one plain struct"),
        ("outside with no default", "declare all of its data within HF_MEMBERS"),
        ("outside by an optional", "declare all of its data within HF_MEMBERS"),
        ("outside constant", "the value of `HEADS`"),
        ("outside constant in a long struct", "define its enum outside HF_MEMBERS"),
        ("unlisted alias", "the type `Grid`"),
        ("unlisted after a keyword", "the type `Bounds`"),
        ("unlisted alignment", "the length `2 * HEADS`"),
        ("no text", "declare them within HF_MEMBERS"),
        ("partly listed", "list all of its data in HF_MEMBERS_OF"),
        ("partly listed union", "list all of its data in HF_MEMBERS_OF"),
        ("bare optional", "declare them within HF_MEMBERS"),
        ("bare alignment", "declare them within HF_MEMBERS"),
        ("bare union", "make it an anonymous union"),
        ("bare bits", "declare them within HF_MEMBERS"),
    ] {
        let (status, log) = fail(&mut launch(way));
        assert!(status == 1 && log.contains(remedy), "{way}: {log}");
    }
    succeed(&mut launch("sound"));
}

#[test]
fn a_list_that_lacks_a_constant_of_its_enum_does_not_compile() {
    let folder = tempfile::tempdir().unwrap();
    let source = folder.path().join("short.cpp");
    std::fs::write(&source, "#include <hashferry.hpp>\nenum Phase { warm, cold };\nHF_ENUM(Phase, warm);\n").unwrap();
    let (_, log) =
        fail(command("c++").args(["-std=c++20", "-fsyntax-only", "-I", &format!("{CRATE}/include")]).arg(source));
    assert!(log.contains("cold") && log.contains("not handled in switch"), "{log}");
}
