// Drives the queue at random, and compares it with a model. Usage: bench SEED
#include <cstdio>
#include <queue>
#include <random>
#include <string>

#include "Vfifo.h"
#include "verilated_cov.h"
#include "verilated_vcd_c.h"

int main(int, char** arguments) {
  std::mt19937 random(std::stoul(arguments[1]));
  VerilatedContext context;
  context.traceEverOn(true);
  Vfifo fifo(&context);
  VerilatedVcdC waves;
  fifo.trace(&waves, 1);
  waves.open("waves.vcd");

  std::queue<int> model;
  bool agrees = true;
  for (int cycle = 0; agrees && cycle < 300; cycle++) {
    fifo.push = random() % 2;
    fifo.pop = random() % 2;
    fifo.data = random();
    fifo.clock = 0;
    fifo.eval();
    waves.dump(2 * cycle);

    agrees = model.empty() ? !fifo.valid : fifo.valid && fifo.head == model.front();
    if (!agrees) std::printf("Cycle %d: the queue differs from its model.\n", cycle);
    if (fifo.pop && !model.empty()) model.pop();
    if (fifo.push && fifo.ready) model.push(fifo.data);

    fifo.clock = 1;
    fifo.eval();
    waves.dump(2 * cycle + 1);
  }
  waves.close();
  context.coveragep()->write("coverage.dat");
  return agrees ? 0 : 1;
}
