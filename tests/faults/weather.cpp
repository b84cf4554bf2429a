// Gives the network namespace that it runs in bad weather, until its input ends. tools/weather.py starts it.

#include "cli/weather.h"

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>

int main(int argc, char** argv) try {
  keyspan::cli::Weather weather;
  CLI::App app("For each line of input, prints the packets lost, repeated and late.");
  app.add_option("--delay-ms", weather.delay_ms, "Of every packet");
  app.add_option("--loss", weather.loss, "Percent of the packets");
  app.add_option("--repeats", weather.repeats, "Percent of the packets");
  app.add_option("--late", weather.late, "Percent of the packets, which others overtake");
  app.add_option("--late-ms", weather.late_ms, "At most");
  app.add_option("--source", weather.source, "Only the packets from this address");
  app.add_option("--mtu", weather.mtu, "The largest packet");
  CLI11_PARSE(app, argc, argv);
  const keyspan::cli::WeatherCounts& counts = start_weather(weather);
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << counts.lost << ' ' << counts.repeated << ' ' << counts.late << '\n' << std::flush;
  }
  _exit(0);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
