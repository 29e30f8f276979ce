"""Links between the manual's and the journal's pages lead somewhere, and the journal's indices are complete."""

import re

from harness import ROOT


def list_link_targets(page):
    return {(page.parent / target).resolve() for target in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text())}


def find_broken_links(pages):
    return [(page.name, target.name) for page in pages for target in list_link_targets(page) if not target.exists()]


def find_unlisted_entries(journal):
    listed_entries = set().union(*map(list_link_targets, journal.rglob("README.md")))
    return [entry.name for entry in journal.rglob("*.md") if entry not in listed_entries | {journal / "README.md"}]


def test_every_link_has_a_target():
    assert find_broken_links([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]) == []


def test_every_journal_entry_is_in_an_index():
    assert find_unlisted_entries(ROOT / "journal") == []


def test_broken_link_and_unlisted_entry_are_found(tmp_path):
    (tmp_path / "README.md").write_text("[listed](listed.md#section) and [missing](missing.md)")
    for name in ("listed.md", "unlisted.md"):
        (tmp_path / name).touch()
    assert find_broken_links([tmp_path / "README.md"]) == [("README.md", "missing.md")]
    assert find_unlisted_entries(tmp_path.resolve()) == ["unlisted.md"]
