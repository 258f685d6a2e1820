import pytest

from support.known_issues import list_known_issue_paths


@pytest.mark.ci
def test_each_known_issue_names_an_existing_file():
    assert [path for path in list_known_issue_paths() if not path.is_file()] == []
