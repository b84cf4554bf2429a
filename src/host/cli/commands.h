#pragma once

// Each subcommand of `keyspan` is a file with one function, listed here and in main.cpp. A subcommand fails
// by throwing, with the cause and the remedy on one line.

#include <CLI/CLI.hpp>

namespace keyspan::cli {

struct Target;

// Replaces this process with a program on the node, or throws.
void run_on_node(const Target& target, std::vector<std::string> command);

// Refuses what is not a key space's name.
CLI::Validator space_name();

// Adds --space, for run_on_node.
void add_space_option(CLI::App& command);

void add_run(CLI::App& keyspan, const std::vector<std::string>& after_dashes);
void add_login(CLI::App& keyspan, const std::vector<std::string>& after_dashes);
void add_space(CLI::App& keyspan);
void add_doctor(CLI::App& keyspan);
void add_status(CLI::App& keyspan);
void add_top(CLI::App& keyspan);
void add_ps(CLI::App& keyspan);
void add_blocked(CLI::App& keyspan);
void add_profile(CLI::App& keyspan);
void add_init(CLI::App& keyspan);
void add_drain(CLI::App& keyspan);
void add_relieve(CLI::App& keyspan);
void add_shutdown(CLI::App& keyspan);
void add_recover(CLI::App& keyspan);
void add_page_recovery(CLI::App& recover, const Target& target);
void add_dump(CLI::App& keyspan);
void add_keygen(CLI::App& keyspan);
void add_up(CLI::App& keyspan);
void add_grow(CLI::App& keyspan);
void add_down(CLI::App& keyspan);
void add_drill(CLI::App& keyspan);

}  // namespace keyspan::cli
