"""Links between the manual's and the journal's pages lead somewhere, and the journal's indices are complete."""

import re

from harness import ROOT


def list_link_targets(page):
    return {(page.parent / target).resolve() for target in re.findall(r"\]\(([\w./-]+)[#)]", page.read_text())}


def find_broken_links(pages):
    return [(page.name, target.name) for page in pages for target in list_link_targets(page) if not target.exists()]


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_anchors(pages):
    return [
        (page.name, f"{target}#{anchor}")
        for page in pages
        for target, anchor in re.findall(r"\]\(([\w./-]*)#([\w-]+)\)", page.read_text())
        if anchor not in list_anchors(page.parent / (target or page.name))
    ]


def find_unlisted_entries(journal):
    listed_entries = set().union(*map(list_link_targets, journal.rglob("README.md")))
    return [entry.name for entry in journal.rglob("*.md") if entry not in listed_entries | {journal / "README.md"}]


def test_every_link_has_a_target():
    pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]
    assert find_broken_links(pages) == []
    assert find_broken_anchors(pages) == []


def test_every_journal_entry_is_in_an_index():
    assert find_unlisted_entries(ROOT / "journal") == []


def test_broken_link_and_unlisted_entry_are_found(tmp_path):
    (tmp_path / "README.md").write_text("[listed](listed.md#section) and [missing](missing.md)")
    for name in ("listed.md", "unlisted.md"):
        (tmp_path / name).touch()
    assert find_broken_links([tmp_path / "README.md"]) == [("README.md", "missing.md")]
    assert find_unlisted_entries(tmp_path.resolve()) == ["unlisted.md"]


def test_link_to_a_missing_heading_is_found(tmp_path):
    (tmp_path / "other.md").write_text("## P1: The `same` bytes")
    page = tmp_path / "page.md"
    page.write_text("# Title\n[a](#title) [b](#other) [c](other.md#p1-the-same-bytes) [d](other.md#title)")
    assert find_broken_anchors([page]) == [("page.md", "#other"), ("page.md", "other.md#title")]
