// Stands in for the shim where a test has a warden but no agent.
const int keyspan_empty_shim = 1;
