"""The parts of autoscale.py. Start reading at `scaler`."""
