# Rows were shifted, merged or trimmed in silence

Found by the models that searched 0.2.0 for bugs.

| Input | Was | Is |
|---|---|---|
| An unquoted comma in a row whose last cell is empty | Values moved one column on | Refused; if every row has as many cells, `--as-is` overrides |
| Two lone quotes, such as ditto marks | The rows between became one value | Refused if the value's lines would be rows of the table; `--as-is` overrides |
| `--columns NAME` with quotes or JSON | Quotes stripped, lines merged, the name ignored | Each line is one value. One in quotes, or JSON, needs `--as-is` |
| `--columns` with a space beside a delimiter in the first row | Every value trimmed | Refused; `--as-is` keeps the spaces |

If every row is shifted alike, as in a file of one row, nothing tells it from a delimiter after each row. At first that stayed legal, with a warning,
which a pipeline does not read. It is now refused too: `EachFileTest.anUnquotedCommaBeforeAnEmptyLastCellShiftsNoRow`. So a file whose rows, but not its header,
end with a delimiter needs `--as-is`. Spreadsheets end the header with one too.

The last two refuse rather than change quietly, because such files were read the other way before.

Tests: `EachFileTest`. Cost: a value of several lines that happens to have the table's shape needs `--as-is`.
