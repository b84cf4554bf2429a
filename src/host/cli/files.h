#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace keyspan::cli {

// A program that is installed beside this one.
std::filesystem::path sibling_program(const char* name);

// The words as exec takes them, ending in null.
std::vector<char*> pointers_to(std::vector<std::string>& words);

// Whether this is an executable that has no loader.
bool is_static_program(const std::string& path);

// Writes a fresh cluster key that only its owner can read. Never replaces a file.
void write_new_key(const std::filesystem::path& file);

}  // namespace keyspan::cli
