keyspan_pytests(guards)
