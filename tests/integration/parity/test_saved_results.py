"""No verdict depends on pending-results/."""

from harness import generate_tape, read_verdicts, run_spec


def test_verdict_is_published_although_it_cannot_be_saved(tmp_path):
    arguments = (tmp_path, generate_tape(tmp_path / "day.itch", 2000, 1), '[[strategy]]\ntype = "twap"\n')
    run = run_spec(*arguments)
    (run / "summary.json").unlink()
    (run / "pending-results" / "0").mkdir(parents=True)
    assert read_verdicts(run_spec(*arguments)) == {"twap": ("identical", "identical")}
