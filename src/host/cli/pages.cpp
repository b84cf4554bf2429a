#include "cli/pages.h"

#include <map>

#include "cli/table.h"

namespace keyspan::cli {
namespace {

constexpr auto kAgentPatience = std::chrono::seconds(2);  // on top of its wait for the shards

void name_segments(const Json& objects, Json& pages) {
  std::map<uint64_t, const Json*> segments;
  for (const Json& object : objects) {
    if (object.contains("storage")) segments[object["storage"]] = &object;
  }
  for (const char* list : {"lost", "more_lost", "hot"}) {
    for (Json& entry : pages.at(list)) {
      const auto segment = segments.find(entry.at("storage"));
      if (segment != segments.end())
        entry.update({{"shmid", segment->second->at("id")},
                      {"key", segment->second->at("key")},
                      {"space", segment->second->at("space")}});
    }
  }
}

Table::Row row_for(const Json& entry, std::initializer_list<std::string> rest) {
  Table::Row row =
      entry.contains("shmid") ? Table::Row{printable(entry["shmid"]), key_text(entry)} : Table::Row{"?", "?"};
  row.insert(row.end(), rest);
  return row;
}

}  // namespace

// Status is wanted most when something is broken, so whatever does not answer is left out.
Json ask_pages(const std::filesystem::path& run_dir, std::chrono::milliseconds patience) {
  Json pages;
  try {
    pages = ask_as_user(run_dir, {{"command", "pages"}, {"patience_ms", patience.count()}},
                        patience + kAgentPatience);
    if (pages.at("lost_pages") != 0 || !pages.at("hot").empty()) {
      name_segments(ask_objects(run_dir, "segments"), pages);
    }
    return pages;
  } catch (const std::runtime_error&) {
    return pages;
  }
}

void print_pages(const Json& pages) {
  if (pages.is_null()) {
    fmt::print("\nLost and hot pages are unknown: the agent did not list them in time.\n");
    return;
  }
  if (pages.at("silent_shards") != 0) {
    fmt::print("\n{} page shards did not answer in time. Their lost and hot pages are not listed.\n",
               printable(pages["silent_shards"]));
  }
  if (pages.at("lost_pages") != 0) {
    fmt::print(
        "\nLost pages: {}. They come back if their writer returns with its memory; `keyspan recover "
        "restore-pages SHMID` goes back to their last saved contents, and `clear-pages` zeroes them.\n",
        printable(pages.at("lost_pages")));
    Table table({"SHMID", "KEY", "FIRST PAGE", "PAGES", "WRITER"});
    for (const Json& lost : pages["lost"]) {
      table.add(row_for(lost, {printable(lost.at("first_page")), printable(lost.at("pages")),
                               node_text(lost.at("writer"))}));
    }
    for (const Json& more : pages.at("more_lost"))
      table.add(row_for(more, {"(not listed)", printable(more.at("pages"))}));
    table.print();
  }
  if (!pages.at("hot").empty()) {
    fmt::print("\nHot pages:\n");
    Table table({"SHMID", "KEY", "PAGE", "CONFLICTS/S", "MODE", "NODES"});
    for (const Json& hot : pages["hot"]) {
      std::string nodes;
      for (const Json& node : hot.at("nodes")) nodes += node_text(node) + " ";
      table.add(row_for(hot, {printable(hot.at("page")), printable(hot.at("conflicts_per_second")),
                              hot.at("pinned") ? "pinned" : "moving", nodes}));
    }
    table.print();
  }
}

}  // namespace keyspan::cli
