// A queue of 32 bytes, with a bug: when it is full, a push beside a pop is accepted but not counted.
module fifo (
    input  logic       clock,
    input  logic       push,
    input  logic       pop,
    input  logic [7:0] data,
    output logic       ready,
    output logic       valid,
    output logic [7:0] head
);
  logic [7:0] slots[32];
  logic [4:0] first = 0;
  logic [5:0] count = 0;

  assign ready = count < 32 || pop;
  assign valid = count > 0;
  assign head  = slots[first];

  always_ff @(posedge clock) begin
    if (push && ready) slots[first+count[4:0]] <= data;
    if (pop && valid) first <= first + 1;
    count <= count + 6'(push && count < 32) - 6'(pop && valid);
  end
endmodule
