// The server serves the chart library at this path, beside the dashboard's own files.
export { default } from "uplot";
