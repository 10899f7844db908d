"""Runs grids of real processes under verified load, for check-stress and benchmark-tail."""
