"""Runs with scripted faults, whose clients resume until they have a final answer."""
