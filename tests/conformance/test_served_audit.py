"""A venue whose tape has ended passes only after its audits."""

from harness import generate_tape, read_summary, run_spec

SPEC = 'wall = { start_time = "09:30", speed = 100 }\ncluster.journal_groups = 2\n' + "".join(
    f'[[session]]\nusername = "USER{index}"\n' for index in range(6))


def test_audit_of_an_unreadable_journal_is_repeated(tmp_path):
    tape = generate_tape(tmp_path / "day.itch", 1_000, 2)
    run = run_spec(tmp_path, tape, SPEC, command="serve")
    (run / "summary.json").unlink()
    hidden = [replica.rename(tmp_path / replica.name) for replica in list(run.glob("journal/journal-[345]"))]
    run_spec(tmp_path, tape, SPEC, command="serve", expected_status=3)
    for replica in hidden:
        replica.rename(run / "journal" / replica.name)
    assert read_summary(run_spec(tmp_path, tape, SPEC, command="serve"))["result"] == "passed"
