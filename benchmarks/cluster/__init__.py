"""A cluster on one host, for `scale.py`: machines that have their own network, name, core, folder and agent."""
