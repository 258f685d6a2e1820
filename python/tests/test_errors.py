"""Exceptions that pass between processes."""

import inspect
import pickle

import pytest

import coreguard
from coreguard import CoreguardError

ERROR_CLASSES = [
    each
    for _, each in inspect.getmembers(coreguard, inspect.isclass)
    if issubclass(each, CoreguardError)
]


@pytest.mark.parametrize("error_class", ERROR_CLASSES)
def test_exception_keeps_its_message_and_attributes_when_pickled(error_class):
    parameters = inspect.signature(error_class.__init__).parameters
    error = error_class("a message", *range(2, len(parameters)))
    error.block_index = 7
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), copy.args, vars(copy)) == (error_class, error.args, vars(error))
